// Writes src/schema.ts from the node's OpenAPI document.
import { writeFile } from "node:fs/promises";
import openapiTS, { astToString } from "openapi-typescript";
import ts from "typescript";

const types = await openapiTS(new URL("../../../docs/openapi.yaml", import.meta.url), {
  defaultNonNullable: false,
  // JSON Schema cannot say that an INTEGER beyond 53 bits is a bigint.
  transform: (_schema, { path }) =>
    path === "#/components/schemas/Value" ? ts.factory.createTypeReferenceNode("Value") : undefined,
});
await writeFile(
  new URL("../src/schema.ts", import.meta.url),
  `import type { Value } from "./json.js";\n${astToString(types)}`,
);
