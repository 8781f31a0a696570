// The panels of members and invitations.

import { sendRequest } from "./api.js";
import {
  createButton,
  createElement,
  createNote,
  createShortId,
  createTable,
  getElement,
  handleExclusiveSubmit,
  renderIfChanged,
  runAction,
} from "./dom.js";

const PERMISSIONS_BY_ROLE = {
  reader: "read",
  writer: "read and write",
  admin: "read, write, drop tables, manage members and delete the group",
};

let groupId = null;
let shownInvitationId = null;

export function selectMembershipGroup(newGroupId) {
  groupId = newGroupId;
  getElement("invitation").hidden = true;
  ["member-error", "invite-error"].forEach((id) => getElement(id).replaceChildren());
}

export function showMembership(status, members, invitations) {
  const ownMember = members.find((member) => member.member_id === status.member_id);
  const isAdmin = ownMember?.role === "admin" && status.state === "WRITABLE";
  getElement("invite-form").hidden = !isAdmin;
  const shown = invitations.find((invitation) => invitation.invitation_id === shownInvitationId);
  if (!isAdmin || (shown && getInvitationState(shown))) {
    getElement("invitation").hidden = true;
  }
  if (status.state === "REMOVED" || status.state === "REJECTED") {
    // The node's lists end before the removal.
    const note = "Unknown, because this device is not a member.";
    ["members", "invitations"].forEach((id) => renderIfChanged(id, note, () => [createNote(note)]));
    return;
  }
  renderIfChanged("members", [members, ownMember, isAdmin], () => [
    createTable(
      ["Member", "Role", "Devices", ""],
      members.map((member) => createMemberRow(member, member === ownMember, isAdmin)),
    ),
  ]);
  const states = invitations.map(getInvitationState);
  renderIfChanged("invitations", [invitations, states, isAdmin], () => [
    invitations.length === 0
      ? createNote("None.")
      : createTable(
          ["Grants", "Uses", "State", ""],
          invitations.map((invitation) => createInvitationRow(invitation, isAdmin)),
        ),
  ]);
}

function createMemberRow(member, isOwn, isAdmin) {
  const path = `groups/${groupId}/members/${member.member_id}`;
  const question =
    `Remove member ${member.member_id.slice(0, 10)} with all of its devices?` +
    " This also revokes all open invitations.";
  const role = isAdmin ? createRoleSelect(member, path) : member.role;
  return [
    createShortId(member.member_id),
    createElement("div", {}, role, isOwn ? " (you)" : ""),
    createElement("div", {}, ...member.device_ids.map(createShortId)),
    isAdmin && !isOwn
      ? createButton("Remove", "member-error", question, () => sendRequest("DELETE", path))
      : "",
  ];
}

function createRoleSelect(member, path) {
  const options = Object.keys(PERMISSIONS_BY_ROLE).map((role) =>
    createElement("option", { selected: role === member.role }, role),
  );
  const onchange = async ({ target }) => {
    const role = target.value;
    // The next refresh shows the new role, if the node has accepted it.
    target.value = member.role;
    if (confirm(`Let member ${member.member_id.slice(0, 10)} ${PERMISSIONS_BY_ROLE[role]}?`)) {
      await runAction("member-error", () => sendRequest("PATCH", path, { role }));
    }
  };
  return createElement("select", { ariaLabel: "Role", onchange }, ...options);
}

/** Returns why `invitation` admits no further device, or null if it does. */
function getInvitationState(invitation) {
  if (invitation.revoked) {
    return "revoked";
  }
  if (invitation.use_count >= (invitation.max_uses ?? Infinity)) {
    return "exhausted";
  }
  return new Date(invitation.expires_at) < new Date() ? "expired" : null;
}

function createInvitationRow(invitation, isAdmin) {
  const path = `groups/${groupId}/invitations/${invitation.invitation_id}`;
  const state = getInvitationState(invitation);
  const subject = invitation.link_device ? "Another device of its inviter" : "A new member";
  return [
    createElement(
      "div",
      { title: invitation.invitation_id },
      `${subject}, as ${invitation.role}\n`,
      createNote(`Can ${PERMISSIONS_BY_ROLE[invitation.role]}`),
    ),
    `${invitation.use_count}${invitation.max_uses ? `/${invitation.max_uses}` : ""}`,
    state ?? `open until ${new Date(invitation.expires_at).toLocaleString()}`,
    isAdmin && !state
      ? createButton("Revoke", "invite-error", "Revoke this invitation?", () =>
          sendRequest("DELETE", path),
        )
      : "",
  ];
}

function drawQrCode(rows) {
  const canvas = Object.assign(getElement("qr-code"), { width: rows.length, height: rows.length });
  const context = canvas.getContext("2d");
  rows.forEach((row, y) =>
    [...row].forEach((module, x) => {
      context.fillStyle = module === "1" ? "black" : "white";
      context.fillRect(x, y, 1, 1);
    }),
  );
}

handleExclusiveSubmit("invite-form", "invite-error", async () => {
  const requestedGroupId = groupId;
  const role = getElement("role").value;
  const path = `groups/${groupId}/invitations`;
  const { invitation, invitation_id: invitationId } = await sendRequest("POST", path, { role });
  const { rows } = await sendRequest("POST", "qr-code", { text: invitation });
  if (groupId === requestedGroupId) {
    shownInvitationId = invitationId;
    drawQrCode(rows);
    getElement("invitation-grant").textContent = `Its holder can ${PERMISSIONS_BY_ROLE[role]}.`;
    getElement("invitation-text").value = invitation;
    getElement("invitation").hidden = false;
  }
});
