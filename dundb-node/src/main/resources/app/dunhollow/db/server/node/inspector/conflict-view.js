// The panel of conflicts.

import { sendRequest } from "./api.js";
import {
  createButton,
  createElement,
  createNote,
  createTable,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { formatLiteral } from "./values.js";

const PAGE_CONFLICT_COUNT = 100;
const MAX_INLINE_BLOB_BYTES = 1024;
const EXPLANATIONS = {
  OVERWRITTEN: "A concurrent write replaced this device's values.",
  DELETED: "The row was deleted while this device changed it.",
  INVALID_COMMIT: "Every device skips a commit that is malformed.",
  ORPHAN: "The row references a parent that no longer exists.",
  DUPLICATE: "Another row has the same values in a UNIQUE key.",
  CYCLE: "The row references itself through other rows.",
  CHECK_FAILED: "Concurrent changes of a counter violate a CHECK.",
  MIGRATION_FAILED: "A migration failed for these values, so the row lacks its results.",
  TABLE_RENAMED: "Another table has this table's name.",
  TABLE_DROPPED: "Rows were added while the table was dropped.",
};

let shownGroupId = null;
let pageIndex = 0;

export function showConflicts(groupId, conflicts) {
  const lastPageIndex = Math.max(0, Math.ceil(conflicts.length / PAGE_CONFLICT_COUNT) - 1);
  pageIndex = groupId === shownGroupId ? Math.min(pageIndex, lastPageIndex) : 0;
  shownGroupId = groupId;
  const offset = pageIndex * PAGE_CONFLICT_COUNT;
  const page = conflicts.slice(offset, offset + PAGE_CONFLICT_COUNT);
  renderIfChanged("conflicts", [groupId, page], () => {
    const rows = page.map((conflict) => createConflictRow(groupId, conflict));
    const columns = ["Kind", "Table", "Key", "Lost values", ""];
    return [rows.length === 0 ? createNote("None.") : createTable(columns, rows)];
  });
  const summary = `Showing conflicts ${offset + 1}–${offset + page.length} of ${conflicts.length}`;
  renderIfChanged("conflict-summary", summary, () => [summary]);
  getElement("conflict-paging").hidden = lastPageIndex === 0;
  const bindButton = (id, index) =>
    Object.assign(getElement(id), {
      disabled: index < 0 || index > lastPageIndex,
      onclick: () => {
        pageIndex = index;
        getElement("conflicts").scrollTop = 0;
        showConflicts(groupId, conflicts);
      },
    });
  bindButton("previous-conflicts", pageIndex - 1);
  bindButton("next-conflicts", pageIndex + 1);
}

/** The conflict holds the only copy of `value`, so a long BLOB can be downloaded. */
function createLostValue([column, value], index) {
  const text = `${column} = ${formatLiteral(value, MAX_INLINE_BLOB_BYTES)}`;
  const line = createElement("span", {}, index > 0 ? "\n" : "", text);
  if (value?.base64 !== undefined) {
    const href = `data:application/octet-stream;base64,${value.base64}`;
    line.append(" ", createElement("a", { href, download: `${column}.bin` }, "Download"));
  }
  return line;
}

function createConflictRow(groupId, conflict) {
  const path = `groups/${groupId}/conflicts/${conflict.conflict_id}`;
  return [
    createElement("div", {}, `${conflict.kind}\n`, createNote(EXPLANATIONS[conflict.kind] ?? "")),
    conflict.table,
    conflict.primary_key.map((value) => formatLiteral(value, Infinity)).join(", "),
    createElement("span", {}, ...Object.entries(conflict.lost_values).map(createLostValue)),
    conflict.conflict_id > 0
      ? createButton("Dismiss", "conflict-error", "Dismiss this conflict and its lost values?", () =>
          sendRequest("DELETE", path),
        )
      : createNote("Listed until repaired"),
  ];
}
