# Losing one zone of three stopped a third of the tablets

Groups of eight had three stores in a zone, and recovery needed all but two. [Zones](../zones.md) has the design that replaced that.
`tests/faults/long/one_zone_of_three_stops_tablets.py` names its zones with the new setting, and allows 2 s. `lg-sim run --ordeal zone-loss` is the quicker test.
