// The panels of the selected group.

import { sendRequest } from "./api.js";
import { showConflicts } from "./conflict-view.js";
import {
  createElement,
  createNote,
  createShortId,
  createTable,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { selectMembershipGroup, showMembership } from "./membership-view.js";
import { selectSqlGroup, showTables } from "./sql-view.js";

const JOINING_STATES = ["CONNECTING", "AWAITING_FOUNDING_RECORD", "FETCHING_HISTORIES"];

let groupId = null;

/** Empties the panels if `newGroupId`, which can be null, is not the group that they show. */
export function selectGroupView(newGroupId) {
  if (groupId !== newGroupId) {
    groupId = newGroupId;
    getElement("group").hidden = true;
    selectSqlGroup(groupId);
    selectMembershipGroup(groupId);
    showLists({}, [], [], [], [], []);
  }
}

/** Removes the status, which only a node that answers can confirm. */
export function clearStatus() {
  getElement("state").className = "";
  renderIfChanged("state", "UNKNOWN", () => ["UNKNOWN"]);
  renderIfChanged("status", null, () => []);
}

export async function showGroup(status) {
  renderStatus(status);
  const lists = await Promise.all(
    ["tables", "members", "invitations", "peers", "conflicts"].map(fetchList),
  );
  if (groupId === status.group_id) {
    showLists(status, ...lists);
  }
}

function showLists(status, tables, members, invitations, peers, conflicts) {
  showTables(tables);
  showMembership(status, members, invitations);
  renderIfChanged("peers", peers, () => [createPeerTable(peers)]);
  showConflicts(groupId, conflicts);
}

async function fetchList(name) {
  try {
    return (await sendRequest("GET", `groups/${groupId}/${name}`))[name];
  } catch (error) {
    if (error.code === "NOT_YET_SYNCED" || error.code === "PERMISSION_DENIED") {
      return [];
    }
    throw error;
  }
}

function explainState({ state, last_error: error }) {
  if (error?.code === "GROUP_DELETED") {
    return "An admin has deleted this group. Its shared tables are erased from this device.";
  }
  const explanations = {
    REMOVED:
      "This device was removed from the group, or has left it. It keeps the rows that it had," +
      " but cannot write and gets no changes. To join again, it needs a new invitation.",
    REJECTED: "The group has refused the invitation. Ask an admin for a new one.",
    READ_ONLY: "This device's member is a reader. An admin can change that role.",
  };
  return explanations[state] ?? "";
}

function renderStatus(status) {
  getElement("title").textContent = status.name ?? "Name not yet synced";
  getElement("state").className = status.state;
  renderIfChanged("state", status.state, () => [status.state]);
  getElement("explanation").textContent = explainState(status);
  const error = status.last_error;
  getElement("sync-error").textContent = error ? `${error.code}: ${error.message}` : "";
  renderProgress(status);
  const fields = {
    Group: createShortId(status.group_id),
    Tables: `${status.tables_synced} of ${status.tables_total ?? "?"}`,
    "Connected peers": status.connected_peers,
    "Caught up": status.caught_up ? "yes" : "no",
    Replicated: status.replicated ? "yes" : "no",
    "Unreplicated commits": status.unreplicated_commits,
    "Last synced": status.last_synced_at ? new Date(status.last_synced_at).toLocaleString() : "never",
  };
  renderIfChanged("status", status, () =>
    Object.entries(fields).map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

function renderProgress({ state, bytes_received: received, bytes_total: total }) {
  const container = getElement("join-progress");
  const [bar, caption] = container.children;
  container.hidden = !JOINING_STATES.includes(state);
  if (total) {
    bar.value = received / total;
  } else {
    bar.removeAttribute("value");
  }
  caption.textContent =
    `Writes are refused until the sync ends. Received ${received.toLocaleString()}` +
    ` of ${total?.toLocaleString() ?? "?"} bytes.`;
}

function createPeerTable(peers) {
  if (peers.length === 0) {
    return createNote("None.");
  }
  return createTable(
    ["Machine", "Kind", "Member", "Connection"],
    peers.map((peer) => [
      createShortId(peer.machine_id),
      peer.host ? "host" : peer.member_id ? "device" : createNote("not yet known"),
      peer.member_id ? createShortId(peer.member_id) : "",
      peer.active ? "active" : "standby",
    ]),
  );
}
