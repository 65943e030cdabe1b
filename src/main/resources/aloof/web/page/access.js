// Who holds a token of this bank.

import {attempt, get, send, session} from './api.js';
import {button, card, chip, field, fill, form, h, hint, refill, table, typed} from './dom.js';
import {capital, time} from './format.js';

const ROLES = ['analyst', 'loader', 'operator', 'auditor'];

export function showAccess(view) {
  const holders = h('div', {id: 'tokens'});

  async function refresh() {
    const {tokens} = await get('tokens');
    const revoke = token => () => confirm(`Revoke the token of ${token.name} for good?`)
      && attempt(() => send('DELETE', `tokens/${token.id}`).then(refresh));
    refill(holders, table('Tokens', [
      ['Holder', token => typed(token.name)],
      ['Roles', token => token.roles.join(', ')],
      ['Token id', token => typed(token.id, 'id')],
      ['Issued', token => token.createdAt ? [time(token.createdAt), ' by ', typed(token.createdBy)] : 'At set-up'],
      ['Expires', token => token.expiresAt ? time(token.expiresAt) : 'Never'],
      ['Revocation', token => token.revokedAt ? [chip('dropped', 'Revoked'), ` ${time(token.revokedAt)} by `, typed(token.revokedBy)]
        : session.may('operator') && button('Revoke', revoke(token), {id: `revoke-${token.id}`, class: 'link'})],
    ], tokens));
  }

  fill(view,
    h('section', {class: 'card'}, h('div', {class: 'title'}, h('h1', {}, `Who can sign in at ${session.bank}`)), holders),
    session.may('operator') && card('Issue a token', issuer(refresh)));
  attempt(refresh);
}

function issuer(refresh) {
  const name = h('input', {id: 'holder', required: true, maxlength: 100, autocomplete: 'off'});
  const days = h('input', {id: 'days', type: 'number', min: 1, max: 3650, placeholder: 'Never'});
  const roles = h('fieldset', {}, h('legend', {}, 'Roles'), ROLES.map(role =>
    h('label', {}, h('input', {type: 'checkbox', id: `role-${role}`, value: role, checked: role === 'analyst'}), capital(role))));
  return form('issue', async () => {
    const {token} = await send('POST', 'tokens', {}, {
      name: name.value,
      roles: [...roles.querySelectorAll(':checked')].map(box => box.value),
      expiresInDays: days.value ? days.valueAsNumber : undefined,
    });
    attempt(refresh);
    return [h('p', {id: 'secret'}, typed(token, 'id')), hint('Hand it over now. It is not stored and can’t be shown again.')];
  }, field('Holder', name), roles, field('Expires in days', days), h('button', {id: 'issue-token', class: 'primary'}, 'Issue'));
}
