// Each gateway is an origin with its own storage. The tab at a failed one passes the token, the drafts and the
// place to a new tab at another, by message: in an address they would reach the browser's history.
import { forgetPerson, session } from '../api/session';
import { resetStores } from '../api/store';
import { withoutGateway } from '../record/saving';
import { dropKeys, playOut } from '../ui/keys';

const HANDOVER = '#handover';
const PATIENCE_MS = 3000;

interface Handover {
  saved: Record<string, string>;
  hash: string;
}

export function handOver(origin: string) {
  const opened = window.open(`${origin}/${HANDOVER}`);
  addEventListener('message', function answer(event) {
    if (event.source !== opened || event.origin !== origin) return;
    removeEventListener('message', answer);
    // Keys that waited for a save become drafts. Those whose record never came are given up, as the new tab says.
    void withoutGateway(async () => {
      await playOut();
      dropKeys();
      const given: Handover = { saved: { ...localStorage, ...sessionStorage }, hash: location.hash };
      opened?.postMessage(given, origin);
      forgetPerson();
      session.set({ ended: `Your work goes on at ${new URL(origin).host}, in another tab.` });
    });
  });
}

export async function receiveHandover() {
  const opener: Window | null = window.opener;
  if (location.hash !== HANDOVER || !opener) return;
  const given = await new Promise<Handover>((resolve) => {
    addEventListener('message', (event) => event.source === opener && resolve(event.data));
    setTimeout(() => resolve({ saved: {}, hash: '' }), PATIENCE_MS);
    opener.postMessage('ready', '*');
  });
  resetStores(given.saved);
  history.replaceState(null, '', `/${given.hash}`);
}
