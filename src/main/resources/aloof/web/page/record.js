// One of the bank's own records: its scores, what drives them, its values, and the verdict.

import {get, send, session} from './api.js';
import {bar, chip, facts, field, fill, form, h, hint, table, typed} from './dom.js';
import {count, number, percent, score, stored, time} from './format.js';

export const CHANGES = {new: 'New', still: 'Still here', dropped: 'Dropped'};
export const VERDICTS = {fraud: 'Fraud', benign: 'Benign', 'bad-data': 'Bad data'};

export function recordPanel(path, signal, onVerdict) {
  const detail = h('div', {id: 'record'},
    hint(`Choose one of ${session.bank}’s ids to see its values and what drives its score. Other banks’ records show only rank, bank, id and score.`));
  const wanted = h('input', {id: 'find-id', required: true, autocomplete: 'off'});
  let newest = 0;

  async function open(id) {
    const request = ++newest;
    const evidence = h('div', {}, hint('Measuring it against this bank’s records…'));
    const title = h('h2', {tabindex: -1}, typed(id, 'id'));
    fill(detail, title, evidence);
    title.focus({preventScroll: true});
    title.scrollIntoView({block: 'nearest'});
    try {
      for (let first = true, pending = true; pending; first = false) {
        const record = await get(`${path}/record`, {id});
        if (request !== newest || signal.aborted) return;
        fill(evidence, scores(record), drivers(record));
        // Drawn once, so that a note being typed survives the explanation's arrival.
        if (first) detail.append(verdictForm(record.row, onVerdict));
        if (record.features) detail.append(allValues(record.features));
        pending = record.explanations === 'pending';
      }
    } catch (error) {
      fill(evidence, h('p', {class: 'error', role: 'alert'}, error.message));
    }
  }

  const finder = form('find', () => void open(wanted.value),
    field(`Look up any id of ${session.bank}`, wanted), h('button', {}, 'Find'));
  return {open, element: h('aside', {class: 'card panel', 'aria-label': 'Record'}, finder, detail)};
}

function scores({row, cutoff}) {
  const own = ['Own-bank score', row.ownBankScore == null ? '–' : score(row.ownBankScore)];
  const change = row.change && chip(row.change, CHANGES[row.change]);
  if (!row.rank) {
    return [
      h('p', {}, change, row.previousRank ? ` It had rank ${count(row.previousRank)}.` : 'Not on this list.'),
      facts(own, ['Cut-off', score(cutoff)]),
      row.ownBankScore != null && hint(row.ownBankScore < cutoff
        ? 'Its own bank alone puts it below the cut-off, and pooling can only lower a score.'
        : 'Its own bank alone does not put it below the cut-off. It ranks behind the list once all banks count.'),
    ];
  }
  return [
    h('p', {}, change, ` Rank ${count(row.rank)}`, row.previousRank && `, before ${count(row.previousRank)}`),
    facts(['Pooled score', score(row.score)], own, cutoff > 0 && ['Against cut-off', `${score(row.score / cutoff)} ×`]),
  ];
}

const featureTable = (label, features) => table(label, [
  ['Feature', feature => typed(feature.name)],
  ['Value', feature => stored(feature.value), 'number'],
  ['Neighbors', feature => number(feature.typical), 'number'],
  ['Share', feature => [bar([feature.share, 'own']), h('span', {class: 'share'}, percent(feature.share))], 'number'],
], features);

function drivers({row, explanations, reason}) {
  if (explanations === 'pending') return hint('Measuring it against this bank’s records…');
  if (!row.drivers) return hint(reason ?? 'It is no longer stored: it was deleted or has expired.');
  return [
    h('h3', {}, 'What drives the score'),
    row.drivers.length ? featureTable('Driving features', row.drivers) : hint('Its nearest neighbors are all equal to it.'),
    hint(`Neighbors: the mean of its nearest records in ${session.bank}. Share: the feature’s part of the squared distance to them.`),
  ];
}

const allValues = features =>
  h('details', {id: 'values'}, h('summary', {}, `All ${features.length} values`), featureTable('All values', features));

function verdictForm(row, onVerdict) {
  const byline = verdict => verdict ? [`${VERDICTS[verdict.verdict]}, saved by `, typed(verdict.by), ` on ${time(verdict.at)}.`] : 'No verdict.';
  const note = h('textarea', {id: 'note', rows: 2, maxlength: 1000}, row.verdict?.note);
  const choices = h('fieldset', {}, h('legend', {}, 'Verdict'), Object.entries(VERDICTS).map(([value, label]) =>
    h('label', {}, h('input', {type: 'radio', name: 'verdict', id: `verdict-${value}`, value, required: true, checked: row.verdict?.verdict === value}), label)));
  const element = form('verdict', async action => {
    const query = {id: row.id, bank: row.bank};
    const chosen = choices.querySelector(':checked');
    const saved = action === 'remove'
      ? await send('DELETE', 'verdicts', query)
      : await send('PUT', 'verdicts', query, {verdict: chosen.value, note: note.value});
    if (!saved.verdict) {
      note.value = '';
      if (chosen) chosen.checked = false;
    }
    await onVerdict();
    return byline(saved.verdict);
  }, choices, field('Note', note),
  h('button', {id: 'save-verdict', class: 'primary'}, 'Save'),
  h('button', {id: 'remove-verdict', value: 'remove', formnovalidate: true}, 'Remove'));
  fill(element.lastChild, byline(row.verdict));
  return element;
}
