// The panel of conflicts.

import { sendRequest } from "./api.js";
import { createButton, createElement, createNote, createTable, renderIfChanged } from "./dom.js";
import { formatLiteral } from "./values.js";

const MAX_DISPLAYED_CONFLICTS = 500;
const EXPLANATIONS = {
  OVERWRITTEN: "A concurrent write replaced this device's values.",
  DELETED: "The row was deleted while this device changed it.",
  INVALID_COMMIT: "Every device skips a commit that is malformed.",
  ORPHAN: "The row references a parent that no longer exists.",
  DUPLICATE: "Another row has the same values in a UNIQUE key.",
  CYCLE: "The row references itself through other rows.",
  TABLE_RENAMED: "Another table has this table's name.",
  TABLE_DROPPED: "Rows were added while the table was dropped.",
};

export function showConflicts(groupId, conflicts) {
  renderIfChanged("conflicts", [groupId, conflicts], () => {
    if (conflicts.length === 0) {
      return [createNote("None.")];
    }
    const rows = conflicts
      .slice(-MAX_DISPLAYED_CONFLICTS)
      .map((conflict) => createConflictRow(groupId, conflict));
    return [
      createTable(["Kind", "Table", "Key", "Lost values", ""], rows),
      rows.length < conflicts.length ? `Showing ${rows.length} of ${conflicts.length}.` : "",
    ];
  });
}

function createConflictRow(groupId, conflict) {
  const path = `groups/${groupId}/conflicts/${conflict.conflict_id}`;
  return [
    createElement("div", {}, `${conflict.kind}\n`, createNote(EXPLANATIONS[conflict.kind] ?? "")),
    conflict.table,
    conflict.primary_key.map(formatLiteral).join(", "),
    Object.entries(conflict.lost_values)
      .map(([column, value]) => `${column} = ${formatLiteral(value)}`)
      .join("\n"),
    conflict.conflict_id > 0
      ? createButton("Dismiss", "conflict-error", "Dismiss this conflict and its lost values?", () =>
          sendRequest("DELETE", path),
        )
      : createNote("Listed until repaired"),
  ];
}
