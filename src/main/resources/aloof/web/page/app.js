// Signs the user in, and shows the section that the address names.

import {send, session} from './api.js';
import {button, field, fill, form, h, hint, typed} from './dom.js';
import {showAccess} from './access.js';
import {showList} from './list.js';
import {showLoads} from './loads.js';
import {showPrivacy} from './privacy.js';
import {showRuns} from './runs.js';

const SECTIONS = [
  {name: 'list', title: 'List', roles: ['analyst'], show: showList},
  {name: 'privacy', title: 'Privacy', roles: ['auditor'], show: showPrivacy},
  {name: 'runs', title: 'Runs', roles: ['analyst', 'loader', 'operator', 'auditor'], show: showRuns},
  {name: 'loads', title: 'Loads', roles: ['loader', 'operator'], show: showLoads},
  {name: 'access', title: 'Access', roles: ['operator', 'auditor'], show: showAccess},
];

const part = id => document.getElementById(id);
let openView = new AbortController();

/** Each view gets an element of its own, so a late answer can't draw over its successor. */
function newView(title) {
  openView.abort();
  openView = new AbortController();
  document.title = [title, session.bank, 'aloof'].filter(Boolean).join(' · ');
  fill(part('trouble'));
  return fill(part('main'), h('div', {class: 'view'})).firstChild;
}

async function signIn(token) {
  Object.assign(session, await send('POST', 'login', {}, {token}), {token});
  fill(part('bank'), session.bank);
  fill(part('who'), typed(session.account.name), button('Sign out', () => signOut(), {id: 'sign-out'}));
  showSection();
}

function signOut(reason) {
  Object.assign(session, {token: null, account: null});
  ['nav', 'who'].forEach(id => fill(part(id)));
  const token = h('input', {id: 'token', type: 'password', required: true, autocomplete: 'current-password'});
  fill(newView('Sign in'), h('section', {class: 'card sign-in'},
    h('h1', {}, 'Sign in'),
    hint('Use the personal token that your bank’s operator gave you.'),
    form('login', () => signIn(token.value.trim()), field('Token', token), h('button', {class: 'primary'}, 'Sign in'))));
  fill(part('login-outcome'), reason && h('span', {class: 'error'}, reason));
  token.focus();
}

function showSection() {
  const [name, run] = location.hash.slice(1).split('/');
  const allowed = SECTIONS.filter(section => session.may(...section.roles));
  const shown = allowed.find(section => section.name === name) ?? allowed[0];
  fill(part('nav'), allowed.map(section =>
    h('a', {href: `#${section.name}`, 'aria-current': section === shown && 'page'}, section.title)));
  const view = newView(shown.title);
  shown.show(view, openView.signal, /^\d+$/.test(run) ? run : null);
}

function route() {
  const linked = location.hash.match(/^#token=([\w-]+)$/)?.[1];
  // A login link must not stay in the address bar.
  if (linked) history.replaceState(null, '', '/');
  if (session.account && !linked) showSection();
  else if (linked ?? session.token) signIn(linked ?? session.token).catch(error => signOut(error.message));
  else signOut();
}

addEventListener('hashchange', route);
addEventListener('signed-out', () => session.account && signOut('Your token was revoked or has expired.'));
route();
