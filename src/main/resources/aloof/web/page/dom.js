// Builds elements. Strings always become text nodes, so a user's text can never become markup.

export function h(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes ?? {})) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? '' : value);
  }
  return fill(element, children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter(child => child != null && child !== false));
  return element;
}

/** Refills an element, and gives the focus back to the control with the same id. */
export function refill(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement.id;
  fill(element, children);
  if (focused) document.getElementById(focused)?.focus({preventScroll: true});
}

/** Text that somebody typed: kept with its spaces, and unable to reorder what is around it. */
export const typed = (text, kind = '') => h('bdi', {class: `typed ${kind}`}, text);

export const chip = (kind, text) => h('span', {class: `chip ${kind}`}, text);

export const button = (text, onclick, attributes) => h('button', {type: 'button', onclick, ...attributes}, text);

export const field = (label, control) => h('label', {class: 'field'}, h('span', {}, label), control);

export const card = (title, ...children) => h('section', {class: 'card'}, h('h2', {}, title), children);

export const hint = (...text) => h('p', {class: 'hint'}, text);

export function select(id, options, value, onchange) {
  return h('select', {id, onchange: event => onchange(event.target.value)},
    options.map(([key, label]) => h('option', {value: key, selected: key === value}, label)));
}

/** Pairs of label and value. */
export function facts(...pairs) {
  return h('dl', {class: 'facts'},
    pairs.filter(Boolean).map(([label, value]) => h('div', {}, h('dt', {}, label), h('dd', {}, value))));
}

/** A column is [title, cell of a row, class]. */
export function table(label, columns, rows, rowAttributes = () => ({})) {
  return h('div', {class: 'scroll', role: 'region', 'aria-label': label, tabindex: 0}, h('table', {},
    h('thead', {}, h('tr', {}, columns.map(([title, , kind]) => h('th', {scope: 'col', class: kind}, title)))),
    h('tbody', {}, rows.map(row =>
      h('tr', rowAttributes(row), columns.map(([, cell, kind]) => h('td', {class: kind}, cell(row))))))));
}

/** A bar of parts, each [fraction, class]. It only repeats a number that stands beside it. */
export function bar(...parts) {
  return h('span', {class: 'bar', 'aria-hidden': 'true'}, parts.map(([fraction, kind]) => {
    const part = h('span', {class: kind});
    part.style.width = `${100 * (fraction || 0)}%`;
    return part;
  }));
}

/** A form that shows what its action returns, or the error that it throws, below itself. */
export function form(id, action, ...children) {
  const outcome = h('div', {id: `${id}-outcome`, class: 'outcome', role: 'status'});
  let busy = false;
  const onsubmit = async event => {
    event.preventDefault();
    if (busy) return;
    busy = true;
    fill(outcome, 'Working…');
    try {
      fill(outcome, await action(event.submitter?.value));
    } catch (error) {
      fill(outcome, h('span', {class: 'error'}, error.message));
    }
    busy = false;
  };
  return h('form', {id, onsubmit}, h('div', {class: 'controls'}, children), outcome);
}
