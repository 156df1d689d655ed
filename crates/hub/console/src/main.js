// Polls the hub and renders the view that the URL's fragment names, as in `#agents?after=ID`.

/** @import { Child, Status, View, ViewContext } from "./types.js" */
import { ApiError, fetchJson, hasToken, setToken } from "./api.js";
import { renderBanner, renderEmptyState } from "./components.js";
import { updateChildren } from "./dom.js";
import { recordSample } from "./samples.js";
import { findView, renderShell } from "./shell.js";
import { renderSignIn } from "./views/sign-in.js";

const POLL_INTERVAL_MS = 1000;
/** A faster view replaces the previous one without a placeholder in between. */
const PLACEHOLDER_DELAY_MS = 300;

/** @type {Status | undefined} */
let status;
/** @type {unknown} The error of the latest request for the status, or `null`. */
let statusError = null;
/** Lets a slow render see that a later one has started. */
let renderCount = 0;
/** @type {string | null} The fragment to which the shown content belongs. */
let shownFragment = null;
/** The fragment to which the scroll position belongs. */
let scrolledFragment = location.hash;

async function refreshPage() {
  if (hasToken()) {
    try {
      status = /** @type {Status} */ (await fetchJson("status"));
      statusError = null;
      recordSample(status);
    } catch (error) {
      statusError = error;
    }
  }
  if (hasToken() && isUnauthorized(statusError)) setToken(null);
  else await renderPage();
}

async function renderPage() {
  const renderNumber = ++renderCount;
  if (!hasToken())
    return updateChildren(document.body, [renderSignIn(isUnauthorized(statusError))]);
  const fragment = location.hash;
  const [name = "", query] = fragment.slice(1).split("?");
  const view = findView(name);
  const failure = statusError === null ? null : describeError(statusError);
  /** @param {Child[]} [content] Absent if the hub has not answered. */
  const showContent = (content) => {
    if (renderNumber !== renderCount) return;
    if (content && scrolledFragment !== fragment) {
      scrolledFragment = fragment;
      scrollTo(0, 0);
    }
    shownFragment = content || shownFragment === fragment ? fragment : null;
    document.title = `${view.title} · ${status?.name ?? "Zoweave"}`;
    const shell = renderShell(view, status, failure, content ?? copyShownContent(view));
    updateChildren(document.body, [shell]);
  };
  if (!status || failure !== null) return showContent();
  const timer = setTimeout(() => shownFragment !== fragment && showContent(), PLACEHOLDER_DELAY_MS);
  showContent(await renderView(view, { status, parameters: new URLSearchParams(query) }));
  clearTimeout(timer);
}

/**
 * @param {View} view
 * @param {ViewContext} context
 * @returns {Promise<Child[]>}
 */
async function renderView(view, context) {
  try {
    return await view.render(context);
  } catch (error) {
    return [renderBanner("error", "This page could not be loaded", describeError(error))];
  }
}

/** @param {View} view */
function copyShownContent(view) {
  if (shownFragment === null)
    return [renderEmptyState("overview", "No data yet", "This page loads once the hub answers.")];
  return [...(document.getElementById(view.title)?.cloneNode(true).childNodes ?? [])];
}

/** @param {unknown} error */
function isUnauthorized(error) {
  return error instanceof ApiError && error.status === 401;
}

/** @param {unknown} error */
function describeError(error) {
  return error instanceof Error ? error.message : String(error);
}

/** Takes the token out of a `#token=…` fragment, and returns whether there was one. */
function takeTokenFromUrl() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return false;
  history.replaceState(null, "", "#overview");
  setToken(token);
  return true;
}

takeTokenFromUrl();
addEventListener("tokenchange", () => void refreshPage());
addEventListener("hashchange", () => {
  if (!takeTokenFromUrl()) void renderPage();
});
for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
