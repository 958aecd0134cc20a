// Asks the node that served the page. Only a ticket is kept, until the tab is closed, and never the password.

// The node did not answer at all.
export class Silence extends Error {}

let nodeCount = 0;

// Each poll costs every node a message, so a large cluster is polled less often.
export const paceFor = (nodes) => (nodeCount = nodes);

export const hasTicket = () => sessionStorage.getItem("ticket") !== null;
export const keepTicket = (ticket) => sessionStorage.setItem("ticket", ticket);

const loggedOut = new AbortController();

function forgetTicket() {
  loggedOut.abort();
  sessionStorage.removeItem("ticket");
  location.reload();
}

export async function logOut() {
  await ask("logout").catch((error) => hasTicket() && alert(`This tab is logged out, but a copy of it may not be: ${error.message}`));
  forgetTicket();
}

export async function ask(path, credential = sessionStorage.getItem("ticket")) {
  // A header is a string of bytes.
  const headers = { Authorization: `Bearer ${String.fromCharCode(...new TextEncoder().encode(credential))}` };
  const signal = AbortSignal.any([loggedOut.signal, AbortSignal.timeout(15_000)]);
  const response = await fetch(`api/${path}`, { headers, signal, cache: "no-store" }).catch(() => {
    throw new Silence("the node does not answer");
  });
  if (response.status === 401 && hasTicket()) forgetTicket();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// What is shown is withdrawn once its next answer is `lateSeconds` late.
export async function poll(path, seconds, show, fail, lateSeconds = 4) {
  for (;;) {
    const late = setTimeout(fail, lateSeconds * 1000, new Silence("the answer is late"));
    if (document.hidden) fail(new Error("nothing is asked while the page is hidden"));
    else await ask(path).then(show).catch(fail);
    clearTimeout(late);
    await new Promise((wake) => setTimeout(wake, seconds * Math.max(1000, 3 * nodeCount)));
  }
}
