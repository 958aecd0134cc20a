//! Triggers, as the catalogs list them and as a backup makes them again.

use lg_catalog::{Catalog, Event, Privilege, Switch, Table, Trigger};
use lg_value::{Value, quote_identifier as quoted, quote_literal};

use crate::standard::{is_shown, named};
use crate::{Rows, row};

pub fn all(catalog: &Catalog) -> impl Iterator<Item = (&Table, &Trigger)> {
    catalog.tables().flat_map(|table| table.triggers.iter().map(move |own| (&**table, own)))
}

fn condition(catalog: &Catalog, table: &Table, trigger: &Trigger) -> Option<String> {
    Some(trigger.condition.as_ref()?.sql_in(catalog, Some(table)))
}

fn action(catalog: &Catalog, trigger: &Trigger) -> String {
    let function = catalog.routine_numbered(trigger.function).map(|own| own.name_sql(catalog));
    let arguments = Vec::from_iter(trigger.rule.arguments.iter().map(|own| quote_literal(own)));
    format!("EXECUTE FUNCTION {}({})", function.unwrap_or_default(), arguments.join(", "))
}

/// The rows of `pg_trigger`.
pub fn rows(catalog: &Catalog) -> Rows {
    let describe = |(table, own @ Trigger { rule, .. }): (&Table, &Trigger)| {
        let events: i64 = rule.events.iter().map(|&event| 4 << event as u8).sum();
        let (kind, timing) = (
            events + i64::from(rule.is_for_rows) + 2 * i64::from(rule.is_before),
            rule.timing.unwrap_or_default(),
        );
        let columns = own.columns.iter().map(|&at| Value::Int(table.column_number(at))).collect();
        [
            row![
                own.oid,
                table.oid,
                0,
                &*own.name,
                own.function,
                kind,
                ["O", "D", "R", "A"][own.switch as usize]
            ],
            row![false, rule.timing.map_or(0, |_| own.oid), timing.is_deferrable(), timing.is_deferred()],
            row![rule.arguments.len() as i64, Value::Array(columns), condition(catalog, table, own)],
            row![rule.old_table.as_deref(), rule.new_table.as_deref()],
        ]
        .concat()
    };
    all(catalog).map(describe).collect()
}

/// The rows of `information_schema.triggers`.
pub fn standard_rows(catalog: &Catalog, role: &str) -> Rows {
    use Privilege::{Delete, Insert, Truncate, Update, Usage};
    let mut rows = Vec::new();
    for (table, own @ Trigger { rule, .. }) in all(catalog) {
        let is_visible = is_shown(catalog, role, &table.access, &[Insert, Update, Delete, Truncate, Usage]);
        for &event in rule.events.iter().filter(|&&event| is_visible && event != Event::Truncate) {
            let is_alike = |other: &&Trigger| {
                other.rule.events.contains(&event)
                    && (other.rule.when(), other.rule.level()) == (rule.when(), rule.level())
            };
            let order =
                table.triggers.iter().filter(is_alike).take_while(|other| other.name <= own.name).count();
            let how = [
                row![
                    order as i64,
                    condition(catalog, table, own),
                    action(catalog, own),
                    rule.level(),
                    rule.when()
                ],
                row![rule.old_table.as_deref(), rule.new_table.as_deref()],
            ];
            let rest = [row![event.word()], named(catalog, &table.name, how.concat())].concat();
            rows.push(named(catalog, &table.name.sibling(&own.name), rest));
        }
    }
    rows
}

/// As `pg_get_triggerdef` has it. With `is_pretty`, the table has its schema only if it needs that.
pub fn definition(
    catalog: &Catalog,
    table: &Table,
    own @ Trigger { rule, .. }: &Trigger,
    is_pretty: bool,
) -> String {
    let events = rule.events.iter().map(|&event| match event {
        Event::Update if !own.columns.is_empty() => {
            format!(
                "UPDATE OF {}",
                lg_catalog::name_list(own.columns.iter().map(|&at| &table.columns[at].name))
            )
        }
        _ => event.word().into(),
    });
    let on = if is_pretty { catalog.relation_sql(&table.name) } else { catalog.qualified_sql(&table.name) };
    let timings = [
        "NOT DEFERRABLE INITIALLY IMMEDIATE",
        "DEFERRABLE INITIALLY IMMEDIATE",
        "DEFERRABLE INITIALLY DEFERRED",
    ];
    let words = [
        Some("CREATE".into()),
        rule.timing.map(|_| "CONSTRAINT".into()),
        Some(format!(
            "TRIGGER {} {} {} ON {on}",
            quoted(&own.name),
            rule.when(),
            Vec::from_iter(events).join(" OR ")
        )),
        rule.timing.map(|timing| timings[timing as usize].into()),
        rule.has_transition_tables().then(|| "REFERENCING".into()),
        rule.old_table.as_ref().map(|name| format!("OLD TABLE AS {}", quoted(name))),
        rule.new_table.as_ref().map(|name| format!("NEW TABLE AS {}", quoted(name))),
        Some(format!("FOR EACH {}", rule.level())),
        condition(catalog, table, own).map(|condition| format!("WHEN ({condition})")),
        Some(action(catalog, own)),
    ];
    Vec::from_iter(words.into_iter().flatten()).join(" ")
}

/// For a backup, once its rows are in place. A restore runs every lone `ALTER TABLE` first, so a switch goes with its trigger.
pub fn statements(catalog: &Catalog) -> impl Iterator<Item = String> {
    all(catalog).map(|(table, own)| {
        let (on, words) = (catalog.relation_sql(&table.name), own.switch.words().to_uppercase());
        let switch = (own.switch != Switch::Enabled)
            .then(|| format!("; ALTER TABLE {on} {words} {}", quoted(&own.name)));
        definition(catalog, table, own, true) + &switch.unwrap_or_default()
    })
}
