# One restart without `--zone` turned zones off for all

- **Found by** a model that read the manual against its promises.
- **Showed.** The cluster stopped placing by zones, and stayed healthy.
- **Cause.** Only a new node was refused for lack of a zone.
- **Fix.** A member on the same machine keeps its zone. On another it is refused.
- **Cost.** Zones cannot be taken away, only renamed.
- **Test.** `a_member_that_restarts_without_its_zone_does_not_turn_zones_off` in `crates/control/tests/plane/zones.rs`.
