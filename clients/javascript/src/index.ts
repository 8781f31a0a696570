export { createClient, type DunDbClient, type DunDbOptions } from "./client.js";
export type { Value } from "./json.js";
export { DunDbError, type QueryUpdate, watchQuery } from "./live-query.js";
export type { components, paths } from "./schema.js";
