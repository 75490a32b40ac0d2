// Calls the HTTP API of the replica that served the page.

const DEFAULT_TIMEOUT_MILLIS = 10_000;

export class ApiError extends Error {
  /** `code` is the API's error code, or NO_RESPONSE. */
  constructor({ code, message, retryable }) {
    super(message);
    this.code = code;
    this.isResultUnknown = retryable || code === 'INTERNAL';
  }
}

/** Builds a URL from a template literal, percent-encoding each value. */
export function encodeUrl(parts, ...values) {
  return String.raw(parts, ...values.map((value) => encodeURIComponent(value).replaceAll('%3A', ':')));
}

/** Returns the parsed response, which is a Blob if `isBinary`, or throws an ApiError. */
export async function sendRequest(token, path, options = {}) {
  const { method = 'GET', body, timeoutMillis = DEFAULT_TIMEOUT_MILLIS, isBinary } = options;
  let response, content;
  try {
    response = await fetch(path, {
      method,
      headers: { ...(token && { authorization: `Bearer ${token}` }), 'content-type': 'application/json' },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(timeoutMillis),
    });
    content = await (isBinary && response.ok ? response.blob() : response.json());
  } catch (error) {
    const message =
      error.name === 'TimeoutError'
        ? `the replica did not respond within ${timeoutMillis / 1000} s`
        : 'the replica is unreachable';
    throw new ApiError({ code: 'NO_RESPONSE', message, retryable: true });
  }
  if (!response.ok) {
    throw new ApiError(content);
  }
  return content;
}

/** Returns the organization of an `organization:name` id. */
export function getOrganizationId(id) {
  return id.slice(0, id.indexOf(':'));
}

export function getName(id) {
  return id.slice(id.indexOf(':') + 1);
}
