//! PostgreSQL's statements about triggers, as our tree would hold them.

use lg_catalog::{Event, Timing, TriggerRule};
use lg_syntax::ast::*;

use crate::define::{cascade, written};
use crate::expr::name;
use crate::postgres::{Node, Read};
use crate::query::relation;

/// A trigger's name follows its table's.
fn object(node: &mut Node) -> Read<(Name, String)> {
    let mut parts = node.texts("items")?;
    let trigger = parts.pop().unwrap();
    Ok((name(parts), trigger))
}

/// `None` for any other statement.
pub fn definition(node: &mut Node) -> Read<Option<Define>> {
    let ((table, name), change) = match node.kind().as_str() {
        "CreateTrigStmt" => (
            (node.one("relation", relation)?, node.text("trigname")),
            TriggerChange::Create(create(node)?.into()),
        ),
        "RenameStmt" if node.is("renameType", "OBJECT_TRIGGER") => {
            node.skip(&["relationType", "behavior"]);
            (
                (node.one("relation", relation)?, node.text("subname")),
                TriggerChange::Rename(node.text("newname")),
            )
        }
        "DropStmt" if node.is("removeType", "OBJECT_TRIGGER") => {
            cascade(node);
            (
                node.all("objects", object)?.remove(0),
                TriggerChange::Drop { if_exists: node.flag("missing_ok") },
            )
        }
        "CommentStmt" if node.is("objtype", "OBJECT_TRIGGER") => {
            let (table, trigger) = node.one("object", object)?;
            return Ok(Some(Define::Comment {
                on: Commented::Trigger(table, trigger),
                text: node.optional_text("comment"),
            }));
        }
        _ => return Ok(None),
    };
    Ok(Some(Define::Trigger { name, table, change }))
}

fn create(node: &mut Node) -> Read<CreateTrigger> {
    let (events, timing) =
        (node.number("events"), Timing::new(node.flag("deferrable"), node.flag("initdeferred")));
    let tables =
        node.all("transitionRels", |own| Ok((own.flag("isTable"), own.flag("isNew"), own.text("name"))))?;
    let table = |is_new| tables.iter().find(|own| own.0 && own.1 == is_new).map(|own| own.2.clone());
    let rule = TriggerRule {
        is_before: node.number("timing") == 2,
        events: Event::ALL.into_iter().filter(|&own| events & (4 << own as u8) != 0).collect(),
        is_for_rows: node.flag("row"),
        old_table: table(false),
        new_table: table(true),
        timing: node.flag("isconstraint").then_some(timing),
        arguments: node.texts("args")?,
    };
    let (columns, condition) = (node.texts("columns")?, node.optional("whenClause", written)?);
    Ok(CreateTrigger {
        or_replace: node.flag("replace"),
        rule,
        columns,
        condition,
        function: name(node.texts("funcname")?),
    })
}
