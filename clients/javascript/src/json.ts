import { isInteger, LosslessNumber, parse, stringify } from "lossless-json";

/** A SQL value. An INTEGER outside the safe range of a number is a bigint; an object is a BLOB. */
export type Value = null | number | bigint | boolean | string | { base64: string };

/** Unlike `JSON.parse`, it rounds no INTEGER. The keys that DunDB assigns have 63 bits. */
export function parseJson(text: string): unknown {
  return parse(text, null, (digits) => {
    const number = Number(digits);
    return isInteger(digits) && !Number.isSafeInteger(number) ? BigInt(digits) : number;
  });
}

/** Unlike `JSON.stringify`, it encodes a bigint, and replaces no number by null. */
export function stringifyJson(body: unknown): string | undefined {
  return stringify(body, (_key, value) => {
    if (value instanceof Map || value instanceof Set || ArrayBuffer.isView(value)) {
      throw new TypeError(`A ${value.constructor.name} has no JSON form; a BLOB is {base64}`);
    }
    return typeof value === "number" && !Number.isSafeInteger(value) ? encodeReal(value) : value;
  });
}

/** The exponent keeps the node from reading a large number as an INTEGER. */
function encodeReal(value: number): LosslessNumber {
  if (Number.isNaN(value)) {
    throw new TypeError("NaN is not a SQL value");
  }
  const infinity = value < 0 ? "-9e999" : "9e999";
  return new LosslessNumber(Number.isFinite(value) ? value.toExponential() : infinity);
}
