import 'uplot/dist/uPlot.min.css';
import './style/base.css';
import './style/parts.css';
import './style/list.css';
import './style/timeline.css';
import { QueryClientProvider } from '@tanstack/react-query';
import { flushSync } from 'react-dom';
import { createRoot } from 'react-dom/client';
import { queries } from './api/queries';
import { App } from './shell/App';
import { receiveHandover } from './shell/handover';
import { takeLoginLink } from './shell/signIn';
import { ignoreDoubleClicks } from './ui/forms';
import { hold, keepKeysInOrder } from './ui/keys';
import { askBeforeClosing } from './ui/unsaved';

ignoreDoubleClicks();
keepKeysInOrder();
askBeforeClosing();
// She may be typing on, into a field that is yet to come.
const release = hold();
await receiveHandover();
takeLoginLink(location.href);
// By the time of the event, a view may have put its own place in the address.
addEventListener('hashchange', ({ newURL }) => newURL && takeLoginLink(newURL));

flushSync(() =>
  createRoot(document.getElementById('app') as HTMLElement).render(
    <QueryClientProvider client={queries}>
      <App />
    </QueryClientProvider>,
  ),
);
release();
