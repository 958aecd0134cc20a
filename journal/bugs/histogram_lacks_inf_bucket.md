# The histogram of renewals had no `+Inf` bucket

- **Showed:** Prometheus's `histogram_quantile` gave NaN, so the manual's alert on renewal p99 could not fire.
- **Cause:** the last bound was `f64::MAX`, and `prometheus-client` 0.26 writes `+Inf` only for `f64::INFINITY`.
- **Test:** `metrics_are_public_and_the_console_data_is_not` in `crates/leasegrid/tests/cluster/operations.rs`.
