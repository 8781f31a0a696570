// DOM construction. Strings always become text nodes; nothing here parses HTML.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createNote(text) {
  return createElement("span", { className: "muted" }, text);
}

export function createShortId(id) {
  return createElement("code", { title: id }, id.slice(0, 10));
}

export function createTable(columns, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", columns)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))),
  );
}

const renderedData = new Map();

/** Replaces the children only if `data` has changed, which preserves focus and selection. */
export function renderIfChanged(id, data, createChildren) {
  const json = JSON.stringify(data);
  if (renderedData.get(id) !== json) {
    renderedData.set(id, json);
    getElement(id).replaceChildren(...createChildren());
  }
}

/** Runs `action` for each submission, and shows its failure in the element `errorId`. */
export function handleSubmit(formId, errorId, action) {
  // The second click of a double click must not submit again.
  getElement(formId).addEventListener("click", (event) => {
    if (event.detail > 1 && event.target.type === "submit") {
      event.preventDefault();
    }
  });
  getElement(formId).addEventListener("submit", (event) => {
    event.preventDefault();
    return runAction(errorId, () => action(event));
  });
}

/** Like `handleSubmit`, but disables the form's button while `action` runs. */
export function handleExclusiveSubmit(formId, errorId, action) {
  const button = getElement(formId).querySelector("button");
  handleSubmit(formId, errorId, async (event) => {
    button.disabled = true;
    try {
      await action(event);
    } finally {
      button.disabled = false;
    }
  });
}

/** Returns a button that runs `action` once the user has confirmed `question`. */
export function createButton(label, errorId, question, action) {
  const onclick = () => confirm(question) && runAction(errorId, action);
  return createElement("button", { className: "secondary", onclick }, label);
}

/** Shows the failure of `action` in the element `errorId`. */
export async function runAction(errorId, action) {
  getElement(errorId).textContent = "";
  try {
    await action();
  } catch (error) {
    getElement(errorId).textContent = error.message;
    getElement(errorId).scrollIntoView({ block: "nearest" });
  }
}
