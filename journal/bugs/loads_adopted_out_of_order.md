# Loads were adopted out of order

A load's gate is free once the catalog has its decision, which may reach a tablet seconds later. A second load of other keys could be adopted there first.
A snapshot between the two then found only the list of segments from before both, and missed committed rows. A load now waits for a tablet's prepared one
before it leases its gaps, and a tablet refuses a second prepare, which covers loads that have no gate.
