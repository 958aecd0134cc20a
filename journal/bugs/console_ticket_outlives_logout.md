# A console's ticket outlasted its logout

- **Found by** a model that tested the console.
- **Showed:** a copy of the ticket could be exchanged for new ones without end.
- **Cause:** only the page forgot it.
- **Fix:** a ticket names its login, which a logout ends. The node saves that for a day. Tickets are good only at their own node, and a damaged file voids all.
- **Cost:** open pages ask for the password once after the upgrade. A node that comes back on an older disk within that day has forgotten the logout.
- **Test:** `tests/faults/fixed/console_ticket_outlives_logout.py`.
