import 'uplot/dist/uPlot.min.css';
import './style/base.css';
import './style/parts.css';
import './style/list.css';
import { QueryClientProvider } from '@tanstack/react-query';
import { createRoot } from 'react-dom/client';
import { queries } from './api/queries';
import { warnOfUnsavedWork } from './record/judging';
import { App } from './shell/App';
import { receiveHandover } from './shell/handover';
import { takeLoginLink } from './shell/signIn';
import { ignoreDoubleClicks } from './ui/forms';
import { keepKeysInOrder } from './ui/keys';

ignoreDoubleClicks();
keepKeysInOrder();
warnOfUnsavedWork();
await receiveHandover();
takeLoginLink(location.href);
// By the time of the event, a view may have put its own place in the address.
addEventListener('hashchange', ({ newURL }) => newURL && takeLoginLink(newURL));

createRoot(document.getElementById('app') as HTMLElement).render(
  <QueryClientProvider client={queries}>
    <App />
  </QueryClientProvider>,
);
