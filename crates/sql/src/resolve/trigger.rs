//! A trigger's `WHEN`.

use lg_catalog::{Definition, Event, Table, TriggerRule};
use lg_query::IN_TRIGGER;
use lg_syntax::ast;
use lg_types::{Result, error};

use super::{Resolver, invalid};

impl Resolver<'_> {
    pub fn trigger_condition(self, written: &str, table: &Table, rule: &TriggerRule) -> Result<Definition> {
        let resolved =
            self.scalar_in(IN_TRIGGER, written, Some(table), |typer, value| typer.condition(value, "WHEN"));
        let definition = match resolved {
            Err(cause) => return self.failure(written, cause).map(Definition::text),
            // Its table may have got a generated column since.
            Ok((definition, _)) if self.is_stored() => return Ok(definition),
            Ok((definition, _)) => definition,
        };
        let mut names = Vec::new();
        ast::each_expr(&lg_syntax::expression(written)?, |part| {
            if let ast::Expr::Column(name) = part {
                names.push(name.clone());
            }
        });
        names.iter().try_for_each(|name| check_reference(name, table, rule)).map(|()| definition)
    }
}

fn check_reference(name: &ast::Name, table: &Table, rule: &TriggerRule) -> Result<()> {
    let (row, column) =
        (name.qualifier.last().unwrap_or(&name.name).as_str(), table.position(&name.name).ok());
    let reads_generated =
        table.visible().any(|(at, own)| own.generated.is_some() && column.is_none_or(|own| own == at));
    let flaw = match row {
        _ if name.qualifier.is_empty() && column.is_some() => {
            return Err(error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous"));
        }
        _ if !rule.is_for_rows => "statement trigger's WHEN condition cannot reference column values",
        "old" if rule.events.contains(&Event::Insert) => {
            "INSERT trigger's WHEN condition cannot reference OLD values"
        }
        "new" if rule.events.contains(&Event::Delete) => {
            "DELETE trigger's WHEN condition cannot reference NEW values"
        }
        "new" if rule.is_before && reads_generated => {
            "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
        }
        _ => return Ok(()),
    };
    Err(invalid(flaw.into()))
}
