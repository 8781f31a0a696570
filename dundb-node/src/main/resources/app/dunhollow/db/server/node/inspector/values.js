// The display of SQL values.

import { createNote } from "./dom.js";

const MAX_BLOB_PREVIEW_BYTES = 32;

/** Returns `value` like a SQL literal, with the size of a BLOB and its printable text. */
export function formatLiteral(value, maxBlobBytes = MAX_BLOB_PREVIEW_BYTES) {
  if (value === null) {
    return "NULL";
  }
  if (typeof value === "string") {
    return `'${value.replaceAll("'", "''")}'`;
  }
  return value.base64 === undefined ? String(value) : formatBlob(atob(value.base64), maxBlobBytes);
}

export function createCell(value) {
  return value === null || value.base64 !== undefined ? createNote(formatLiteral(value)) : value;
}

function formatBlob(bytes, maxBytes) {
  const preview = bytes.slice(0, maxBytes);
  const ellipsis = preview.length < bytes.length ? "…" : "";
  const hex = [...preview].map((byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  const text = /^[ -~]+$/.test(preview) ? `, "${preview}${ellipsis}"` : "";
  return `x'${hex}${ellipsis}' (${bytes.length} B${text})`;
}
