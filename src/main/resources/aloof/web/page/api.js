// Calls the API. The token lives in this tab's session storage and is sent as a header, never as a
// cookie, so another site can't make a request in the user's name.

import {h} from './dom.js';

export const session = {
  get token() { return sessionStorage.getItem('token'); },
  set token(value) { value ? sessionStorage.setItem('token', value) : sessionStorage.removeItem('token'); },
  bank: '',
  account: null,
  may(...roles) { return roles.some(role => this.account.roles.includes(role)); },
};

async function request(method, path, query, body) {
  const parameters = new URLSearchParams(Object.entries(query ?? {}).filter(([, value]) => value !== '' && value != null));
  let response;
  try {
    response = await fetch(`/v1/${path}${parameters.size ? `?${parameters}` : ''}`, {
      method,
      headers: session.token ? {Authorization: `Bearer ${session.token}`} : {},
      body: body instanceof Blob ? body : JSON.stringify(body),
    });
  } catch {
    throw new Error('This server does not answer. If that lasts, use the address of another of your bank’s gateways.');
  }
  if (response.ok) return response;
  if (response.status === 401 && path !== 'login') dispatchEvent(new Event('signed-out'));
  const problem = await response.json().catch(() => ({error: response.statusText}));
  throw new Error(problem.error);
}

export const send = async (method, path, query, body) => (await request(method, path, query, body)).json();

export const get = (path, query) => send('GET', path, query);

export async function download(path, query) {
  const response = await request('GET', path, query);
  const name = response.headers.get('Content-Disposition').match(/filename="(.*)"/)[1];
  const href = URL.createObjectURL(await response.blob());
  h('a', {href, download: name}).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

const trouble = text => { document.getElementById('trouble').textContent = text; };

/** Does some work, and shows its error at the top of the page until other work succeeds. */
export async function attempt(work) {
  try {
    const result = await work();
    trouble('');
    return result;
  } catch (error) {
    trouble(session.token ? error.message : '');
    return undefined;
  }
}

/** Repeats a step while the view is open and visible. The step returns the milliseconds to the next. */
export async function poll(signal, step) {
  for (let first = true; !signal.aborted; first = false) {
    const pause = document.hidden && !first ? 1000 : await attempt(step) ?? 3000;
    await new Promise(resolve => setTimeout(resolve, pause));
  }
}
