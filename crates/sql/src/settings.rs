//! What `SET` and `SHOW` name.
//!
//! A setting either acts, is a hint that cannot change a result, or has one fixed value and refuses others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use lg_syntax::ast::Isolation;
use lg_types::{Error, Result, error};
use lg_value::{Context, DateOrder, IntervalStyle, Tzdata, Zone};

use crate::driver::Step;

/// The PostgreSQL release whose behaviour clients may expect.
pub const SERVER_VERSION: &str = "16.0";

enum Rule {
    /// Checked, and acted on, by [`Settings::set`].
    Acts,
    Hint,
    /// Accepts only the default and these other spellings.
    Fixed(&'static [&'static str]),
    ReadOnly,
}

const ON: Rule = Rule::Fixed(&["true", "yes", "1"]);
const OFF: Rule = Rule::Fixed(&["false", "no", "0"]);

/// Only a superuser may change it.
pub const SLOW: &str = "log_min_duration_statement";
/// Likewise, since it decides what names mean in other roles' functions.
pub const VARIABLE_CONFLICT: &str = "plpgsql.variable_conflict";

/// An administrator's limits on a role.
const SHARE: &str = "leasegrid.share";
const MAX_QUERIES: &str = "leasegrid.max_queries";
const MAX_STATEMENT_TIME: &str = "leasegrid.max_statement_time";
const MAX_TRANSACTION_TIME: &str = "leasegrid.max_transaction_time";

const MAX_SHARE: u32 = 10_000;

/// The release of the tz database that is in use.
const TZDATA: &str = "leasegrid.tzdata";

/// Names, defaults and rules.
const KNOWN: &[(&str, &str, Rule)] = &[
    ("application_name", "", Rule::Acts),
    ("bytea_output", "hex", Rule::Fixed(&[])),
    ("check_function_bodies", "on", Rule::Hint),
    ("client_encoding", "UTF8", Rule::Fixed(&["utf-8", "'utf-8'", "unicode", "sql_ascii"])),
    ("client_min_messages", "notice", Rule::Acts),
    // pg_recvlogical gives its files this mode.
    ("data_directory_mode", "0700", Rule::ReadOnly),
    ("DateStyle", "ISO, MDY", Rule::Acts),
    ("default_table_access_method", "heap", Rule::Fixed(&[])),
    ("default_tablespace", "", Rule::Fixed(&[])),
    ("default_transaction_deferrable", "off", OFF),
    ("default_transaction_isolation", "read committed", Rule::Acts),
    ("default_transaction_read_only", "off", Rule::Acts),
    ("enable_indexscan", "on", Rule::Hint),
    ("enable_seqscan", "on", Rule::Hint),
    ("extra_float_digits", "1", Rule::Fixed(&["2", "3"])),
    ("idle_in_transaction_session_timeout", "1min", Rule::Acts),
    ("idle_session_timeout", "0", Rule::Acts),
    ("in_hot_standby", "off", Rule::ReadOnly),
    ("integer_datetimes", "on", Rule::ReadOnly),
    ("IntervalStyle", "postgres", Rule::Acts),
    ("jit", "off", Rule::Hint),
    ("lc_collate", "C", Rule::ReadOnly),
    ("lc_ctype", "C", Rule::ReadOnly),
    ("leasegrid.attach_leases", "on", Rule::Acts),
    ("leasegrid.database", "", Rule::Acts),
    ("leasegrid.express_steps", "4", Rule::Acts),
    ("leasegrid.fast_paths", "on", Rule::Acts),
    ("leasegrid.joins_in_place", "on", Rule::Acts),
    ("leasegrid.lost_workers", "0", Rule::Acts),
    (MAX_QUERIES, "0", Rule::Acts),
    (MAX_STATEMENT_TIME, "0", Rule::Acts),
    (MAX_TRANSACTION_TIME, "0", Rule::Acts),
    ("leasegrid.restoring", "off", Rule::Acts),
    (SHARE, "100", Rule::Acts),
    (TZDATA, "", Rule::ReadOnly),
    ("leasegrid.workers", "0", Rule::Acts),
    ("lock_timeout", "0", Rule::Acts),
    (SLOW, "-1", Rule::Acts),
    ("maintenance_work_mem", "64MB", Rule::Hint),
    ("max_connections", "20000", Rule::ReadOnly),
    ("max_identifier_length", "63", Rule::ReadOnly),
    ("max_index_keys", "32", Rule::ReadOnly),
    ("max_parallel_workers_per_gather", "2", Rule::Hint),
    ("password_encryption", "scram-sha-256", Rule::Fixed(&[])),
    ("plan_cache_mode", "auto", Rule::Hint),
    ("role", "none", Rule::Acts),
    ("row_security", "on", Rule::Hint),
    ("search_path", "\"$user\", public", Rule::Acts),
    ("server_encoding", "UTF8", Rule::ReadOnly),
    ("server_version", SERVER_VERSION, Rule::ReadOnly),
    ("server_version_num", "160000", Rule::ReadOnly),
    ("session_authorization", "default", Rule::Fixed(&[])),
    ("standard_conforming_strings", "on", ON),
    ("statement_timeout", "0", Rule::Acts),
    // Every commit is durable before it is acknowledged, which each of its values allows.
    ("synchronous_commit", "on", Rule::Hint),
    ("synchronize_seqscans", "off", Rule::Hint),
    ("TimeZone", "UTC", Rule::Acts),
    ("transaction_deferrable", "off", OFF),
    ("transaction_timeout", "0", Rule::Acts),
    ("wal_level", "logical", Rule::ReadOnly),
    ("work_mem", "4MB", Rule::Hint),
    ("xmloption", "content", Rule::Hint),
];

/// Clients are told these at login, and whenever they change.
pub const REPORTED: [&str; 11] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "default_transaction_read_only",
    "in_hot_standby",
    "integer_datetimes",
    "IntervalStyle",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

/// Bounds what a session can keep in settings of its own naming.
const MAX_SETTINGS: usize = 1000;
const MAX_VALUE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// What has been set, by name in lower case.
    values: BTreeMap<String, String>,
    /// `None` is the default.
    pub search_path: Option<Arc<[String]>>,
    /// From `leasegrid.database`, which only counts for a superuser.
    pub database: Option<String>,
    /// From `SET ROLE`.
    pub role: Option<Arc<str>>,
    pub zone: Zone,
    pub date_order: DateOrder,
    intervals: IntervalStyle,
    pub isolation: Isolation,
    pub read_only: bool,
    /// The shorter of `statement_timeouts`.
    pub statement_timeout: Option<Duration>,
    /// Each has the session's own, and then its role's limit.
    statement_timeouts: [Option<Duration>; 2],
    pub transaction_timeouts: [Option<Duration>; 2],
    pub share: Option<u32>,
    pub max_queries: Option<u32>,
    pub lock_timeout: Option<Duration>,
    /// A statement that takes this long is logged.
    pub slow_micros: Option<u64>,
    pub idle_session_timeout: Option<Duration>,
    /// `None` until it is set: then the default holds, but only while the transaction has leases.
    pub idle_in_transaction_timeout: Option<Option<Duration>>,
    pub workers: Option<usize>,
    /// `leasegrid.attach_leases` is off, as suits a pool's connections.
    pub detaches_leases: bool,
    /// `leasegrid.fast_paths` is off, so that tests can compare the general path with the fast ones.
    pub skips_fast_paths: bool,
    /// `leasegrid.joins_in_place` is off, so that a benchmark can load the network with both sides.
    pub shuffles_both_sides: bool,
    /// How many of the express lane's last [steps](Step) `leasegrid.express_steps` leaves to the driver.
    pub skipped_express_steps: u8,
    /// See [`lg_query::Request::lost_workers`].
    pub lost_workers: u8,
    pub restoring: bool,
    /// The backup is of 0.1.0 or 0.2.0.
    pub restoring_older: bool,
    pub hide_notices: bool,
    pub hide_warnings: bool,
}

fn known(name: &str) -> Option<&'static (&'static str, &'static str, Rule)> {
    KNOWN.iter().find(|(own, ..)| own.eq_ignore_ascii_case(name))
}

pub fn unknown(name: &str) -> Error {
    lg_value::missing::setting(name)
}

/// Only `ALTER ROLE` sets one.
pub fn is_limit(name: &str) -> bool {
    [SHARE, MAX_QUERIES, MAX_STATEMENT_TIME, MAX_TRANSACTION_TIME]
        .iter()
        .any(|own| own.eq_ignore_ascii_case(name))
}

/// For a session that changes a setting.
pub fn check_right(name: &str, is_superuser: impl FnOnce() -> bool) -> Result<()> {
    let denied =
        || error!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{}\"", heading(name));
    if is_limit(name) {
        return Err(denied().with_detail("A superuser sets it with ALTER ROLE .. SET."));
    }
    let is_guarded = [SLOW, VARIABLE_CONFLICT].iter().any(|own| own.eq_ignore_ascii_case(name));
    if is_guarded && !is_superuser() { Err(denied()) } else { Ok(()) }
}

pub fn invalid(name: &str, value: &str) -> Error {
    error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": \"{value}\"")
}

/// A setting's name as `SHOW` heads it.
pub fn heading(name: &str) -> &str {
    known(name).map_or(name, |(own, ..)| own)
}

pub fn names() -> impl Iterator<Item = &'static str> {
    KNOWN.iter().map(|(name, ..)| *name)
}

pub fn boolean(name: &str, value: &str) -> Result<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "yes" | "t" | "1" => Ok(true),
        "off" | "false" | "no" | "f" | "0" => Ok(false),
        _ => Err(invalid(name, value)),
    }
}

pub fn on_off(on: bool) -> &'static str {
    if on { "on" } else { "off" }
}

const UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// A timeout, where zero is none, and how it is shown.
fn timeout(name: &str, value: &str) -> Result<(Option<Duration>, String)> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit = UNITS.iter().find(|(own, _)| *own == unit.trim() || unit.is_empty() && *own == "ms");
    let millis = number.trim().parse::<f64>().ok().zip(unit).map(|(number, (_, unit))| number * *unit as f64);
    let millis = millis.filter(|millis| (0.0..=f64::from(i32::MAX)).contains(millis));
    let millis = millis.ok_or_else(|| invalid(name, value))?.round() as u64;
    Ok(match UNITS.iter().find(|(_, unit)| millis > 0 && millis.is_multiple_of(*unit)) {
        Some((name, unit)) => (Some(Duration::from_millis(millis)), format!("{}{name}", millis / unit)),
        None => (None, "0".into()),
    })
}

/// The order that a value of `DateStyle` names, if it names one.
fn date_order(value: &str) -> Result<Option<DateOrder>> {
    let mut named = None;
    for word in value.split(',').map(|word| word.trim().to_ascii_lowercase()) {
        let order = match word.as_str() {
            "iso" => continue,
            "mdy" | "us" | "noneuro" | "noneuropean" | "default" => DateOrder::Mdy,
            "dmy" | "euro" | "european" => DateOrder::Dmy,
            "ymd" => DateOrder::Ymd,
            "sql" | "postgres" | "german" => {
                return Err(Error::unsupported(format_args!("writing dates in the style \"{word}\""))
                    .with_detail("To read dates that have the day first, SET DateStyle = 'DMY'."));
            }
            _ => return Err(invalid("DateStyle", value)),
        };
        if named.replace(order).is_some_and(|earlier| earlier != order) {
            return Err(invalid("DateStyle", value));
        }
    }
    Ok(named)
}

impl Settings {
    /// `None` asks about all.
    pub fn differ_in(&self, name: Option<&str>, other: &Settings) -> bool {
        match name.map(str::to_lowercase) {
            Some(name) => self.values.get(&name) != other.values.get(&name),
            None => self.values != other.values,
        }
    }

    pub fn set_all(&mut self, presets: &lg_catalog::Presets) -> Result<()> {
        presets.iter().try_for_each(|(name, value)| self.set(name, value))
    }

    /// For a transaction that began at `now`.
    pub fn context(&self, now: i64) -> Context {
        let tzdata = Tzdata::default();
        Context { now, zone: self.zone, order: self.date_order, intervals: self.intervals, tzdata }
            .under(tzdata)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        if name.eq_ignore_ascii_case(TZDATA) {
            return Some(Tzdata::default().name());
        }
        let set = self.values.get(&name.to_ascii_lowercase()).map(String::as_str);
        set.or_else(|| known(name).map(|(_, default, _)| *default))
    }

    /// Gives `name` the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Settings) -> Result<()> {
        self.set(name, initial.get(name).unwrap_or_default())?;
        if name == "idle_in_transaction_session_timeout" {
            self.idle_in_transaction_timeout = initial.idle_in_transaction_timeout;
        }
        Ok(())
    }

    /// These settings, put back in place of `later` ones. An application's setting stays known once it has been set.
    pub fn back_from(mut self: Arc<Self>, later: &Settings) -> Arc<Settings> {
        for name in later.values.keys() {
            if !self.values.contains_key(name) && known(name).is_none() {
                Arc::make_mut(&mut self).values.insert(name.clone(), String::new());
            }
        }
        self
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let name = name.to_ascii_lowercase();
        if self.values.len() >= MAX_SETTINGS && !self.values.contains_key(&name)
            || name.len() + value.len() > MAX_VALUE_BYTES
        {
            return Err(error!(
                LIMIT_EXCEEDED,
                "a session has at most {MAX_SETTINGS} settings of {MAX_VALUE_BYTES} bytes"
            ));
        } else if name.contains('.') && !self.values.contains_key(&name) {
            lg_memory::check_holdings()?;
        }
        let shown = match known(&name) {
            Some((_, _, Rule::Acts)) => self.act(&name, value)?,
            Some((_, _, Rule::Hint)) => value.to_owned(),
            Some((_, default, Rule::Fixed(others))) => {
                if !others.iter().chain([default]).any(|allowed| allowed.eq_ignore_ascii_case(value)) {
                    return Err(Error::unsupported(format_args!("{name} = \"{value}\"")));
                }
                return Ok(());
            }
            Some((_, _, Rule::ReadOnly)) => {
                return Err(error!(CANT_CHANGE_PARAMETER, "parameter \"{name}\" cannot be changed"));
            }
            None if name.contains('.') && !name.starts_with("leasegrid.") => value.to_owned(),
            None => return Err(unknown(&name)),
        };
        self.values.insert(name, shown);
        Ok(())
    }

    /// Returns the value as it is shown.
    fn act(&mut self, name: &str, value: &str) -> Result<String> {
        let mut shown = value.to_owned();
        match name {
            "statement_timeout" | MAX_STATEMENT_TIME => {
                (self.statement_timeouts[usize::from(is_limit(name))], shown) = timeout(name, value)?;
                self.statement_timeout = self.statement_timeouts.into_iter().flatten().min();
            }
            "transaction_timeout" | MAX_TRANSACTION_TIME => {
                (self.transaction_timeouts[usize::from(is_limit(name))], shown) = timeout(name, value)?;
            }
            SHARE => {
                let share = value.parse().ok().filter(|share| (1..=MAX_SHARE).contains(share));
                self.share = Some(share.ok_or_else(|| invalid(name, value))?);
            }
            MAX_QUERIES => {
                self.max_queries =
                    Some(value.parse().map_err(|_| invalid(name, value))?).filter(|&most| most > 0);
            }
            "lock_timeout" => (self.lock_timeout, shown) = timeout(name, value)?,
            SLOW if value.trim() == "-1" => self.slow_micros = None,
            SLOW => {
                let least;
                (least, shown) = timeout(name, value)?;
                self.slow_micros = Some(least.unwrap_or_default().as_micros() as u64);
            }
            "idle_session_timeout" => (self.idle_session_timeout, shown) = timeout(name, value)?,
            "idle_in_transaction_session_timeout" => {
                let limit;
                (limit, shown) = timeout(name, value)?;
                self.idle_in_transaction_timeout = Some(limit);
            }
            "role" => self.role = (value != "none").then(|| value.into()),
            "timezone" => {
                self.zone = Zone::parse(value)?;
                shown = self.zone.to_string();
            }
            "datestyle" => {
                self.date_order = date_order(value)?.unwrap_or(self.date_order);
                shown = format!("ISO, {}", self.date_order);
            }
            "intervalstyle" => {
                shown = value.to_ascii_lowercase();
                self.intervals = match shown.as_str() {
                    "postgres" => IntervalStyle::Postgres,
                    "iso_8601" => IntervalStyle::Iso8601,
                    "postgres_verbose" | "sql_standard" => {
                        return Err(Error::unsupported(format_args!(
                            "writing intervals in the style \"{shown}\""
                        )));
                    }
                    _ => return Err(invalid("IntervalStyle", value)),
                };
            }
            "default_transaction_isolation" => {
                self.isolation = Isolation::parse(value).ok_or_else(|| invalid(name, value))?;
                shown = self.isolation.name().into();
            }
            "default_transaction_read_only" => {
                self.read_only = boolean(name, value)?;
                shown = on_off(self.read_only).into();
            }
            "leasegrid.attach_leases" => {
                self.detaches_leases = !boolean(name, value)?;
                shown = on_off(!self.detaches_leases).into();
            }
            "leasegrid.express_steps" => {
                let skipped = value.parse().ok().and_then(|steps| Step::COUNT.checked_sub(steps));
                self.skipped_express_steps = skipped.ok_or_else(|| invalid(name, value))?;
            }
            "leasegrid.fast_paths" => {
                self.skips_fast_paths = !boolean(name, value)?;
                shown = on_off(!self.skips_fast_paths).into();
            }
            "leasegrid.joins_in_place" => {
                self.shuffles_both_sides = !boolean(name, value)?;
                shown = on_off(!self.shuffles_both_sides).into();
            }
            "leasegrid.lost_workers" => {
                self.lost_workers = value.parse().map_err(|_| invalid(name, value))?
            }
            "leasegrid.restoring" => {
                if value == "older" {
                    (self.restoring, self.restoring_older) = (true, true);
                } else {
                    (self.restoring, self.restoring_older) = (boolean(name, value)?, false);
                    shown = on_off(self.restoring).into();
                }
            }
            "leasegrid.workers" => {
                let workers = value.parse().ok().filter(|&workers| workers <= lg_query::MAX_WORKERS);
                self.workers =
                    Some(workers.ok_or_else(|| invalid(name, value))?).filter(|&workers| workers > 0);
            }
            "client_min_messages" => {
                shown = value.to_ascii_lowercase();
                (self.hide_notices, self.hide_warnings) =
                    match shown.trim_end_matches(['1', '2', '3', '4', '5']) {
                        "debug" | "log" | "info" | "notice" => (false, false),
                        "warning" => (true, false),
                        "error" => (true, true),
                        _ => return Err(invalid(name, value)),
                    };
            }
            "search_path" => {
                let path = lg_syntax::name_list(value).ok_or_else(|| invalid(name, value))?;
                self.search_path = (path != ["$user", "public"]).then(|| path.into());
            }
            "leasegrid.database" => self.database = (!value.is_empty()).then(|| value.into()),
            _ => {}
        }
        Ok(shown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_take_units_and_show_in_the_largest_whole_one() {
        let mut settings = Settings::default();
        for (given, shown) in [("60000", "1min"), ("1.5 s", "1500ms"), ("0s", "0")] {
            settings.set("Lock_Timeout", given).unwrap();
            assert_eq!(settings.get("lock_timeout"), Some(shown));
        }
        assert_eq!(settings.lock_timeout, None);
        for bad in ["-1", "soon", "5 weeks", "99999d"] {
            assert!(settings.set("lock_timeout", bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn every_setting_that_can_change_accepts_its_default() {
        for (name, default, rule) in KNOWN {
            assert_eq!(
                Settings::default().set(name, default).is_err(),
                matches!(rule, Rule::ReadOnly),
                "{name}"
            );
        }
    }
}
