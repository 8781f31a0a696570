// The SQL panel: writes, and one live query whose result is read page by page.

import { fetchResultHead, sendRequest } from "./api.js";
import { createAttachmentCell, isReference } from "./attachment-view.js";
import { createElement, createTable, getElement, handleSubmit, renderIfChanged } from "./dom.js";
import { createCell } from "./values.js";

const PAGE_ROW_COUNT = 100;
const MIN_REFRESH_DELAY_MILLIS = 500;

/** The delay between two runs of a query is at least this multiple of its duration. */
const REFRESH_DELAY_FACTOR = 5;

/** A comment, which is captured, or a quoted text, or one character other than a semicolon. */
const TOKEN = /(--.*|\/\*[^]*?(?:\*\/|$))|'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|[^\s;]/g;

let groupId = null;

/** The latest query or write. Only its response is shown. */
let currentRequest = null;

/** Cancels the requests of the current query, each of which holds one of the browser's connections. */
let queryController = new AbortController();

/** The latest write with its idempotency key, until it succeeds or the user edits the statement. */
let unresolvedWrite = null;

export function selectSqlGroup(newGroupId) {
  groupId = newGroupId;
  startRequest(null);
}

export function showTables(names) {
  renderIfChanged("tables", names, () => names.map(createTableButton));
}

function createTableButton(name) {
  const onclick = () => {
    getElement("sql").value = `SELECT * FROM "${name.replaceAll('"', '""')}"`;
    getElement("query").click();
  };
  return createElement("button", { onclick, title: name }, name);
}

function replaceRequest(request) {
  queryController.abort();
  queryController = new AbortController();
  currentRequest = request;
}

function startRequest(request) {
  replaceRequest(request);
  renderResult(null, request ? "Running…" : "");
  getElement("sql-error").textContent = "";
  return request;
}

function createResultCell(value) {
  return isReference(value) ? createAttachmentCell(groupId, value) : createCell(value);
}

function renderResult(result, summary) {
  renderIfChanged("result", result, () =>
    result ? [createTable(result.columns, result.rows.map((row) => row.map(createResultCell)))] : [],
  );
  renderIfChanged("sql-summary", summary, () => [summary]);
  getElement("paging").hidden = true;
}

/** Returns `sql` without the comments and semicolons around it, so that it can be a subquery. */
function trimStatement(sql) {
  const tokens = [...sql.matchAll(TOKEN)].filter((match) => match[1] === undefined);
  const last = tokens.at(-1);
  return last ? sql.slice(tokens[0].index, last.index + last[0].length) : sql;
}

async function fetchPage({ path, sql, pageIndex }) {
  const { signal } = queryController;
  const runQuery = (text) => sendRequest("POST", `${path}/query`, { sql: text }, signal);
  const getOffset = (rowCount) =>
    Math.min(pageIndex, Math.max(0, Math.ceil(rowCount / PAGE_ROW_COUNT) - 1)) * PAGE_ROW_COUNT;
  // A subquery would change the column names and the errors.
  const head = await fetchResultHead(path, sql, signal);
  const subquery = trimStatement(sql);
  if (head.rows || !/^(SELECT|VALUES|WITH)\b/i.test(subquery)) {
    const { columns, rows } = head.rows ? head : await runQuery(sql);
    const offset = getOffset(rows.length);
    const result = { columns, rows: rows.slice(offset, offset + PAGE_ROW_COUNT) };
    return { result, offset, rowCount: rows.length };
  }
  const [[rowCount]] = (await runQuery(`SELECT count(*) FROM (${subquery})`)).rows;
  const offset = getOffset(rowCount);
  const pageSql = `SELECT * FROM (${subquery}) LIMIT ${PAGE_ROW_COUNT} OFFSET ${offset}`;
  return { result: { ...(await runQuery(pageSql)), ...head }, offset, rowCount };
}

function renderPage(query, { result, offset, rowCount }) {
  const end = offset + result.rows.length;
  renderResult(result, end > offset ? `Showing rows ${offset + 1}–${end} of ${rowCount}` : "No rows");
  query.pageIndex = offset / PAGE_ROW_COUNT;
  getElement("paging").hidden = offset === 0 && end >= rowCount;
  getElement("previous-page").disabled = offset === 0;
  getElement("next-page").disabled = end >= rowCount;
}

/** Shows the latest result or failure of `query`, until another request replaces it. */
async function watchQuery(query) {
  let failure = "";
  while (currentRequest === query) {
    const startMillis = performance.now();
    const page = await fetchPage(query).catch((error) => ({ error }));
    if (currentRequest !== query) {
      return;
    }
    if (page.error) {
      renderResult(null, "");
    } else {
      renderPage(query, page);
    }
    if (failure || page.error) {
      failure = page.error?.message ?? "";
      getElement("sql-error").textContent = failure;
    }
    const delayMillis = REFRESH_DELAY_FACTOR * (performance.now() - startMillis);
    do {
      await new Promise((resolve) => setTimeout(resolve, MIN_REFRESH_DELAY_MILLIS + delayMillis));
    } while (document.hidden);
  }
}

/** A write that directly repeats an unresolved one gets its key, because that may have been committed. */
async function sendWrite({ path, sql }) {
  const isRetry = unresolvedWrite?.path === path && unresolvedWrite.sql === sql;
  const key = isRetry ? unresolvedWrite.key : crypto.getRandomValues(new Uint32Array(4)).join("-");
  unresolvedWrite = { path, sql, key };
  const body = { statements: [{ sql }], idempotency_key: key };
  try {
    const response = await sendRequest("POST", `${path}/execute`, body);
    unresolvedWrite = null;
    return response;
  } catch (error) {
    if (error instanceof TypeError || ["STORAGE_FAILURE", "INTERNAL_ERROR"].includes(error.code)) {
      const advice = "The write may have been committed. Execute it again, unchanged, to have it once.";
      throw new Error(`${error.message}\n${advice}`);
    }
    throw error;
  }
}

async function executeWrite(write) {
  const earlierWrite = `An earlier write to ${getElement("title").textContent}`;
  getElement("earlier-write").textContent = "";
  getElement("execute").disabled = true;
  try {
    const response = await sendWrite(write);
    const [result] = response.results;
    if (currentRequest === write) {
      const rows = result.rows.slice(0, PAGE_ROW_COUNT);
      const shown = rows.length ? `. Showing ${rows.length} of ${result.rows.length} rows` : "";
      const outcome = response.duplicate ? "Already committed" : "Committed";
      renderResult({ ...result, rows }, `${outcome}. Changed rows: ${result.changed_rows}${shown}`);
    } else {
      getElement("earlier-write").textContent =
        `${earlierWrite} was committed. Changed rows: ${result.changed_rows}`;
    }
  } catch (error) {
    if (currentRequest === write) {
      renderResult(null, "");
      throw error;
    }
    getElement("earlier-write").textContent = `${earlierWrite} failed: ${error.message}`;
  } finally {
    getElement("execute").disabled = false;
  }
}

function changePage(step) {
  const pageIndex = Math.max(0, currentRequest.pageIndex + step);
  replaceRequest({ ...currentRequest, pageIndex });
  getElement("result").scrollTop = 0;
  return watchQuery(currentRequest);
}

handleSubmit("sql-form", "sql-error", (event) => {
  const sql = getElement("sql").value;
  const request = startRequest({ path: `groups/${groupId}`, sql, pageIndex: 0 });
  return event.submitter.id === "execute" ? executeWrite(request) : watchQuery(request);
});
getElement("previous-page").addEventListener("click", () => changePage(-1));
getElement("next-page").addEventListener("click", () => changePage(1));
getElement("sql").addEventListener("input", () => (unresolvedWrite = null));
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    getElement("query").click();
  }
});
