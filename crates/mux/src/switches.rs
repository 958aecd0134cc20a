//! Switches that turn off one mechanism each, so that the lab can show what it is for.
//! Without the `lab` feature they are constants.

#[derive(Clone, Copy)]
pub(crate) struct Switches {
    pub lanes: bool,
    pub credits: bool,
    /// Pins the bulk budget at this many bytes.
    pub fixed_budget: Option<u64>,
}

#[cfg(not(feature = "lab"))]
pub(crate) fn switches() -> Switches {
    Switches { lanes: true, credits: true, fixed_budget: None }
}

#[cfg(feature = "lab")]
pub(crate) fn switches() -> Switches {
    static SWITCHES: std::sync::LazyLock<Switches> = std::sync::LazyLock::new(|| {
        let off = std::env::var("LEASEGRID_LAB_WITHOUT").unwrap_or_default();
        let fixed = std::env::var("LEASEGRID_LAB_BUDGET").ok().and_then(|bytes| bytes.parse().ok());
        Switches {
            lanes: !off.contains("lanes"),
            credits: !off.contains("credits"),
            fixed_budget: if off.contains("budget") { Some(1 << 40) } else { fixed },
        }
    });
    *SWITCHES
}
