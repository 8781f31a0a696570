// The display of a reference to an attachment: its image, or a button that saves it.

import { fetchBlob, sendRequest } from "./api.js";
import { createElement, createNote } from "./dom.js";

const REFERENCE = /^dba1[\w-]{56}$/;
const MAX_IMAGE_BYTES = 20 << 20;

/** A download holds one of the browser's six connections, which the other panels need too. */
let downloads = Promise.resolve();

const observer = new IntersectionObserver((entries) => {
  for (const { target } of entries.filter((entry) => entry.isIntersecting)) {
    observer.unobserve(target);
    downloads = downloads.then(() => target.isConnected && target.load());
  }
});

export function isReference(value) {
  return typeof value === "string" && REFERENCE.test(value);
}

/** Returns a cell that loads `reference` once it is visible. */
export function createAttachmentCell(groupId, reference) {
  const path = `groups/${groupId}/attachments/${reference}`;
  const cell = createElement("span", { title: reference }, createNote("Attachment…"));
  cell.load = () => showContent(cell, path).catch((error) => showFailure(cell, error));
  observer.observe(cell);
  return cell;
}

async function showContent(cell, path) {
  const { size } = await sendRequest("GET", `${path}/status`);
  const onclick = () => saveFile(path).catch((error) => showFailure(cell, error));
  cell.replaceChildren(createElement("button", { className: "secondary", onclick }, `Save ${size} B`));
  if (size <= MAX_IMAGE_BYTES) {
    // The blob's type is application/octet-stream, so only raster formats decode, and none can run a script.
    const src = URL.createObjectURL(await fetchBlob(path));
    const image = createElement("img", { className: "attachment", alt: "Attachment", src });
    await image.decode().then(() => cell.prepend(image), () => {});
    URL.revokeObjectURL(src);
  }
}

async function saveFile(path) {
  const href = URL.createObjectURL(await fetchBlob(path));
  createElement("a", { href, download: "attachment" }).click();
  URL.revokeObjectURL(href);
}

function showFailure(cell, error) {
  const onclick = () => cell.load();
  const retry = createElement("button", { className: "secondary", onclick }, "Retry");
  cell.replaceChildren(createNote(`${error.code ?? error.message} `), retry);
}
