// Calls the admin API. The token lives in this tab's session storage, and in no cookie.

const TOKEN_KEY = "zoweave.token";
const REQUEST_TIMEOUT_MS = 10_000;

/** @type {{ path: string, expiresAt: number, value: unknown } | undefined} */
let cachedResponse;

export class ApiError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) !== null;
}

/** @param {string | null} token `null` signs out. */
export function setToken(token) {
  if (token === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, token);
  dispatchEvent(new Event("tokenchange"));
}

/** @param {string} path */
async function sendRequest(path) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (!/^[ -~]+$/.test(token)) throw new ApiError(401, "the token is not printable ASCII");
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response;
  const isJson = response.headers.get("Content-Type") === "application/json";
  /** @type {Promise<{ error: { message: string } }> | null} */
  const body = isJson ? response.json() : null;
  throw new ApiError(response.status, (await body)?.error.message ?? (await response.text()));
}

/**
 * @template T
 * @param {string} path
 * @param {number} cacheMs How long to reuse the response.
 * @returns {Promise<T>}
 */
export async function fetchJson(path, cacheMs = 0) {
  if (cachedResponse?.path === path && performance.now() < cachedResponse.expiresAt) {
    return /** @type {T} */ (cachedResponse.value);
  }
  /** @type {unknown} */
  const value = await (await sendRequest(path)).json();
  if (cacheMs > 0) cachedResponse = { path, expiresAt: performance.now() + cacheMs, value };
  return /** @type {T} */ (value);
}

/**
 * @param {string} path
 * @param {string} fileName
 */
export async function downloadFile(path, fileName) {
  const href = URL.createObjectURL(await (await sendRequest(path)).blob());
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
