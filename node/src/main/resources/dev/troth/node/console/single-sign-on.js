// The authorization code flow of OpenID Connect, with PKCE. The replica redeems the code.

import { sendRequest } from './api.js';

const ATTEMPT_KEY = 'troth.login';

/** Returns the provider's settings, or undefined if the replica has none. */
export async function readLoginOptions() {
  const options = await sendRequest(undefined, '/v1/login');
  return options.client_id && options;
}

/** Leaves the page for the provider, which sends the browser back with a code. */
export async function redirectToProvider({ authorization_endpoint, client_id, scope }) {
  const attempt = { state: createRandomText(), verifier: createRandomText(), fragment: location.hash };
  sessionStorage.setItem(ATTEMPT_KEY, JSON.stringify(attempt));
  const challenge = await crypto.subtle.digest('SHA-256', new TextEncoder().encode(attempt.verifier));
  const url = new URL(authorization_endpoint);
  const parameters = {
    response_type: 'code',
    client_id,
    scope,
    redirect_uri: getRedirectUri(),
    state: attempt.state,
    code_challenge: encodeBase64Url(new Uint8Array(challenge)),
    code_challenge_method: 'S256',
  };
  Object.entries(parameters).forEach(([name, value]) => url.searchParams.set(name, value));
  location.assign(url);
}

export function isProviderRedirect() {
  return new URLSearchParams(location.search).has('state');
}

/** Returns the new token's secret, or throws. It removes the code from the address first. */
export async function completeLogin() {
  const response = new URLSearchParams(location.search);
  const attempt = JSON.parse(sessionStorage.getItem(ATTEMPT_KEY));
  sessionStorage.removeItem(ATTEMPT_KEY);
  history.replaceState(null, '', `/${attempt?.fragment ?? ''}`);
  if (attempt?.state !== response.get('state')) {
    throw new Error('this tab did not start that sign-in');
  } else if (response.has('error')) {
    throw new Error(`the provider answered: ${response.get('error_description') ?? response.get('error')}`);
  }
  const body = { code: response.get('code'), code_verifier: attempt.verifier, redirect_uri: getRedirectUri() };
  return (await sendRequest(undefined, '/v1/login', { method: 'POST', body, timeoutMillis: 30_000 })).secret;
}

function getRedirectUri() {
  return `${location.origin}/`;
}

function createRandomText() {
  return encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
}

function encodeBase64Url(bytes) {
  return btoa(String.fromCharCode(...bytes)).replaceAll('+', '-').replaceAll('/', '_').replaceAll('=', '');
}
