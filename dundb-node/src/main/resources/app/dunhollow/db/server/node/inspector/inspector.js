// The entry point: the token form, the list of groups, and the periodic refresh.

import { hasToken, sendRequest, setToken } from "./api.js";
import {
  createElement,
  createShortId,
  getElement,
  handleExclusiveSubmit,
  handleSubmit,
  renderIfChanged,
  runAction,
} from "./dom.js";
import { clearStatus, selectGroupView, showGroup } from "./group-view.js";

// Polling, because an event stream per tab would use up the browser's six connections per host.
const REFRESH_INTERVAL_MILLIS = 500;
const UNRESPONSIVE_NOTICE_MILLIS = 3000;

// One server can have several devices, each under its own path.
const SELECTED_GROUP_KEY = `dundb-selected-group:${location.pathname}`;

let selectedGroupId = sessionStorage.getItem(SELECTED_GROUP_KEY);

async function refreshGroups() {
  const requestedGroupId = selectedGroupId;
  const [device, listing] = await Promise.all([
    sendRequest("GET", "device"),
    sendRequest("GET", "groups"),
  ]);
  if (selectedGroupId !== requestedGroupId) {
    // The listing can precede the creation of the selected group.
    return;
  }
  const groups = [
    ...listing.groups,
    ...listing.unreadable_group_ids.map((id) => ({ group_id: id, state: "UNREADABLE" })),
  ];
  const selected = groups.find((group) => group.group_id === selectedGroupId) ?? groups[0];
  if (selected?.group_id !== selectedGroupId) {
    // The statement was meant for a group that the node no longer has.
    getElement("sql").value = "";
    selectedGroupId = selected?.group_id;
  }
  sessionStorage.setItem(SELECTED_GROUP_KEY, selectedGroupId ?? "");
  const entries = groups.map((group) => [group.group_id, getLabel(group), group === selected]);
  renderIfChanged("device-id", device.device_id, () => [createShortId(device.device_id)]);
  renderIfChanged("groups", entries, () =>
    entries.map(([id, name, ariaCurrent]) =>
      createElement("button", { ariaCurrent, onclick: () => selectGroup(id) }, name),
    ),
  );
  getElement("device").hidden = false;
  getElement("no-groups").hidden = Boolean(selected);
  const isUnreadable = selected?.state === "UNREADABLE";
  getElement("unreadable").hidden = !isUnreadable;
  selectGroupView(selected?.group_id ?? null);
  getElement("group").hidden = !selected || isUnreadable;
  if (isUnreadable) {
    await sendRequest("GET", `groups/${selected.group_id}/status`).catch(({ message }) =>
      renderIfChanged("unreadable-reason", message, () => [message]),
    );
  } else if (selected) {
    await showGroup(selected);
  }
}

function getLabel({ group_id: id, name, state, last_error: error }) {
  const note = error?.code === "GROUP_DELETED" ? "deleted" : state.toLowerCase();
  const hasNote = ["REJECTED", "REMOVED", "UNREADABLE"].includes(state);
  return `${name || id.slice(0, 10)}${hasNote ? ` (${note})` : ""}`;
}

async function refreshPage() {
  const notice = getElement("unresponsive");
  const showNotice = () => {
    notice.hidden = false;
    clearStatus();
  };
  const noticeTimer = setTimeout(showNotice, UNRESPONSIVE_NOTICE_MILLIS);
  let isUnreachable = false;
  try {
    if (hasToken()) {
      await refreshGroups();
      getElement("refresh-error").textContent = "";
    }
  } catch (error) {
    getElement("refresh-error").textContent = `Cannot load from the node: ${error.message}`;
    // Only a failure of the network makes fetch throw a TypeError.
    isUnreachable = error instanceof TypeError;
  }
  clearTimeout(noticeTimer);
  if (isUnreachable) {
    showNotice();
  } else {
    notice.hidden = true;
  }
  getElement("token-form").hidden = hasToken();
  if (!hasToken()) {
    selectGroupView(null);
    ["device", "no-groups", "unreadable", "group"].forEach((id) => (getElement(id).hidden = true));
  }
}

function selectGroup(groupId) {
  selectedGroupId = groupId;
  sessionStorage.setItem(SELECTED_GROUP_KEY, groupId);
  selectGroupView(groupId);
  getElement("error").textContent = "";
  return refreshPage();
}

async function addGroup(form, path, body) {
  const status = await sendRequest("POST", path, body);
  form.reset();
  await selectGroup(status.group_id);
}

async function refreshPeriodically() {
  if (!document.hidden) {
    await refreshPage();
  }
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

handleSubmit("token-form", "error", (event) => {
  setToken(getElement("token").value.trim());
  event.target.reset();
  return refreshPage();
});
handleExclusiveSubmit("join-form", "error", (event) =>
  addGroup(event.target, "joins", { invitation: getElement("join-invitation").value }),
);
handleExclusiveSubmit("create-form", "error", (event) =>
  addGroup(event.target, "groups", { name: getElement("group-name").value }),
);

/** A link can carry the token in its fragment, which the browser never sends. */
function takeTokenFromUrl() {
  const token = /^#token=(.+)/.exec(location.hash)?.[1];
  if (token) {
    history.replaceState(null, "", location.pathname);
    runAction("error", () => setToken(token));
  }
}

addEventListener("hashchange", takeTokenFromUrl);
takeTokenFromUrl();
refreshPeriodically();
