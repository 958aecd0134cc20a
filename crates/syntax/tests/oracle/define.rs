//! PostgreSQL's definitions, as our tree would hold them. What we keep as text is held as its printed tree.

use lg_catalog::{KeyAction, KeyRules, OnCommit, PatternClass, Timing};
use lg_syntax::ast::*;
use lg_value::key::Order;

use crate::command::{option, role, values};
use crate::expr::{expr, name, type_name};
use crate::postgres::{Node, Read};
use crate::query::{query, relation};

pub fn written(node: &mut Node) -> Read<Written> {
    expr(node).map(|tree| format!("{tree:?}"))
}

/// Does the same to a definition that we have parsed.
pub fn print_written(define: &mut Define) {
    let print = |text: &mut Written| *text = format!("{:?}", lg_syntax::expression(text).unwrap());
    let in_constraint = |constraint: &mut Constraint| {
        if let Rule::Check { condition: text, .. } = &mut constraint.rule {
            print(text);
        }
    };
    let in_column = |column: &mut ColumnDefinition| {
        column.options.sort_by_key(|option| matches!(option, ColumnOption::Collate(_)));
        for option in &mut column.options {
            if let ColumnOption::Default(text) | ColumnOption::Generated(text) = option {
                print(text);
            }
        }
    };
    match define {
        Define::CreateView(CreateView { query, .. }) | Define::CreateMaterializedView { query, .. } => {
            *query = format!("{:?}", lg_syntax::query(query).unwrap())
        }
        Define::Concurrently(inner) => print_written(inner),
        Define::CreateIndex(CreateIndex { shape, .. }) => {
            shape.keys.iter_mut().for_each(|key| print_indexed(&mut key.value));
            shape.predicate.iter_mut().for_each(print);
        }
        Define::Trigger { change: TriggerChange::Create(own), .. } => {
            own.condition.iter_mut().for_each(print)
        }
        Define::CreateRoutine(routine) => {
            routine.parameters.iter_mut().flat_map(|own| &mut own.default).for_each(print);
            if let Some(RoutineOption::Value(text)) = routine.options.last_mut() {
                print(text);
            }
        }
        Define::CreateDomain(domain) => {
            in_column(&mut domain.value);
            domain.constraints.iter_mut().for_each(in_constraint);
        }
        Define::AlterType { change: TypeChange::Domain(DomainChange::Default(Some(text))), .. } => {
            print(text)
        }
        Define::AlterType { change: TypeChange::Domain(DomainChange::AddConstraint(own)), .. } => {
            in_constraint(own)
        }
        Define::CreateTable(table) => {
            table.columns.iter_mut().for_each(in_column);
            table.constraints.iter_mut().for_each(in_constraint);
        }
        Define::AlterTable { changes, .. } => changes.iter_mut().for_each(|change| match change {
            TableChange::AddColumn { column, constraints, .. } => {
                in_column(column);
                constraints.iter_mut().for_each(in_constraint);
            }
            TableChange::AddConstraint(constraint) => in_constraint(constraint),
            TableChange::AlterColumn { change: ColumnChange::SetDefault(text), .. } => print(text),
            _ => {}
        }),
        _ => {}
    }
}

fn kind(object: String) -> Read<RelationKind> {
    Ok(match object.as_str() {
        "OBJECT_TABLE" => RelationKind::Table,
        "OBJECT_INDEX" => RelationKind::Index,
        "OBJECT_VIEW" => RelationKind::View,
        "OBJECT_MATVIEW" => RelationKind::MaterializedView,
        "OBJECT_SEQUENCE" => RelationKind::Sequence,
        _ => return Err(object),
    })
}

pub fn cascade(node: &mut Node) -> bool {
    node.text("behavior") == "DROP_CASCADE"
}

pub fn define(node: &mut Node) -> Read<Define> {
    if let Some(own) = crate::user_type::define(node)? {
        return Ok(own);
    }
    let (if_exists, if_not_exists) = (node.flag("missing_ok"), node.flag("if_not_exists"));
    Ok(match node.kind().as_str() {
        "CreateStmt" => {
            let on_commit = on_commit(&node.text("oncommit"));
            let (mut columns, mut constraints, mut likes) = (Vec::new(), Vec::new(), Vec::new());
            node.all("tableElts", |element| match element.kind().as_str() {
                "TableLikeClause" => {
                    let (place, included) = (columns.len(), element.number("options") as u16 & Like::ALL);
                    element.one("relation", relation).map(|model| likes.push(Like { place, model, included }))
                }
                "ColumnDef" => column(element, &mut constraints).map(|column| columns.push(column)),
                _ => constraint(element, None).map(|constraint| constraints.push(constraint)),
            })?;
            let (name, options) = (node.one("relation", relation)?, node.all("options", storage_option)?);
            Define::CreateTable(CreateTable {
                if_not_exists,
                columns,
                constraints,
                options,
                on_commit,
                likes,
                ..CreateTable::named(name)
            })
        }
        "CreateTableAsStmt" => {
            let table = node.one("into", |into| {
                Ok(CreateTable {
                    if_not_exists,
                    options: into.all("options", storage_option)?,
                    headings: into.texts("colNames")?,
                    skips_data: into.flag("skipData"),
                    on_commit: on_commit(&into.text("onCommit")),
                    ..CreateTable::named(into.one("rel", relation)?)
                })
            })?;
            match (kind(node.text("objtype"))?, node.one("query", query)?) {
                (RelationKind::Table, query) => {
                    Define::CreateTable(CreateTable { query: Some(Box::new(query)), ..table })
                }
                (_, query) => Define::CreateMaterializedView { table, query: format!("{query:?}") },
            }
        }
        "RefreshMatViewStmt" => {
            node.skip(&["concurrent"]);
            Define::Refresh { view: node.one("relation", relation)?, skips_data: node.flag("skipData") }
        }
        "AlterObjectSchemaStmt" => Define::SetSchema {
            kind: kind(node.text("objectType"))?,
            name: node.one("relation", relation)?,
            if_exists,
            schema: node.text("newschema"),
        },
        "IndexStmt" => {
            let _ordered = node.is("accessMethod", "btree") || node.is("accessMethod", "hash");
            let column = |node: &mut Node| {
                let (descending, nulls) =
                    (node.text("ordering") == "SORTBY_DESC", node.text("nulls_ordering"));
                let nulls_first = nulls.ends_with("FIRST") || descending && nulls.ends_with("DEFAULT");
                let class = match &node.texts("opclass")?[..] {
                    [] => None,
                    named => Some(
                        PatternClass::ALL.into_iter().find(|own| named == [own.name()]).ok_or("a class")?,
                    ),
                };
                Ok(IndexKey { value: indexed(node)?, class, order: Order { descending, nulls_first } })
            };
            Define::CreateIndex(CreateIndex {
                name: node.optional_text("idxname"),
                if_not_exists,
                unique: node.flag("unique"),
                table: node.one("relation", relation)?,
                shape: IndexShape {
                    keys: node.all("indexParams", column)?,
                    included: node.all("indexIncludingParams", |node| Ok(unordered(node).text("name")))?,
                    predicate: node.optional("whereClause", written)?,
                    nulls_clash: node.flag("nulls_not_distinct"),
                },
                options: node.all("options", storage_option)?,
            })
            .concurrently_if(node.flag("concurrent"))
        }
        "ViewStmt" if node.is("withCheckOption", "NO_CHECK_OPTION") => Define::CreateView(CreateView {
            name: node.one("view", relation)?,
            or_replace: node.flag("replace"),
            columns: node.texts("aliases")?,
            query: format!("{:?}", node.one("query", query)?),
        }),
        "CreateSeqStmt" => Define::CreateSequence {
            name: node.one("sequence", relation)?,
            if_not_exists,
            options: sequence_options(node)?,
        },
        "AlterSeqStmt" => Define::AlterSequence {
            name: node.one("sequence", relation)?,
            if_exists,
            options: sequence_options(node)?,
        },
        "AlterTableStmt" => {
            let (name, changes) = (node.one("relation", relation)?, node.all("cmds", change)?);
            match (kind(node.text("objtype"))?, &changes[..]) {
                (RelationKind::Table, _) => Define::AlterTable { name, if_exists, changes },
                (kind, [TableChange::SetOwner(owner)]) => {
                    Define::SetOwner { kind, name, if_exists, owner: owner.clone() }
                }
                _ => return node.unknown(),
            }
        }
        "RenameStmt" => {
            let _of_table =
                node.is("relationType", "OBJECT_TABLE") || node.is("relationType", "OBJECT_ACCESS_METHOD");
            let (name, part, to, _) =
                (node.one("relation", relation)?, node.text("subname"), node.text("newname"), cascade(node));
            let change = match node.text("renameType").as_str() {
                other @ ("OBJECT_INDEX" | "OBJECT_VIEW" | "OBJECT_MATVIEW" | "OBJECT_SEQUENCE") => {
                    return Ok(Define::Rename { kind: kind(other.into())?, name, if_exists, to });
                }
                "OBJECT_TABLE" => TableChange::Rename { to },
                "OBJECT_COLUMN" => TableChange::RenameColumn { name: part, to },
                "OBJECT_TABCONSTRAINT" => TableChange::RenameConstraint { name: part, to },
                _ => return node.unknown(),
            };
            Define::AlterTable { name, if_exists, changes: vec![change] }
        }
        "ReindexStmt" if node.is("kind", "REINDEX_OBJECT_TABLE") => {
            let concurrently = match &node.all("params", option)?[..] {
                [] => false,
                [(name, _)] if name == "concurrently" => true,
                _ => return node.unknown(),
            };
            Define::Reindex { table: node.one("relation", relation)? }.concurrently_if(concurrently)
        }
        "CommentStmt" => {
            let object = node.text("objtype");
            let mut words = node.one("object", values)?;
            let on = match object.as_str() {
                "OBJECT_ROLE" => Commented::Role(words.concat()),
                "OBJECT_COLUMN" | "OBJECT_TABCONSTRAINT" => {
                    let part = words.pop().unwrap();
                    let of =
                        if object == "OBJECT_COLUMN" { Commented::Column } else { Commented::Constraint };
                    of(name(words), part)
                }
                _ => Commented::Relation(kind(object)?, name(words)),
            };
            Define::Comment { on, text: node.optional_text("comment") }
        }
        "TruncateStmt" => Define::Truncate {
            cascade: cascade(node),
            tables: node.all("relations", relation)?,
            restart_identity: node.flag("restart_seqs"),
        },
        "DropStmt" => Define::Drop {
            kind: kind(node.text("removeType"))?,
            names: node.all("objects", |object| object.texts("items").map(name))?,
            if_exists,
            cascade: cascade(node),
        }
        .concurrently_if(node.flag("concurrent")),
        _ => return node.unknown(),
    })
}

fn on_commit(action: &str) -> OnCommit {
    match action {
        "ONCOMMIT_DROP" => OnCommit::Drop,
        "ONCOMMIT_DELETE_ROWS" => OnCommit::DeleteRows,
        _ => OnCommit::PreserveRows,
    }
}

pub fn storage_option(node: &mut Node) -> Read<StorageOption> {
    option(node).map(|(name, mut value)| (name, value.pop().or(Some("true".into()))))
}

fn column(node: &mut Node, constraints: &mut Vec<Constraint>) -> Read<ColumnDefinition> {
    node.flag("is_local");
    column_named(node.text("colname"), node, constraints)
}

pub fn column_named(
    column: String,
    node: &mut Node,
    constraints: &mut Vec<Constraint>,
) -> Read<ColumnDefinition> {
    let (mut options, mut not_null_name) = (Vec::new(), None);
    node.all("constraints", |node| {
        if node.is("contype", "CONSTR_NULL") {
            options.push(ColumnOption::Null);
        } else if node.is("contype", "CONSTR_NOTNULL") {
            options.push(ColumnOption::NotNull);
            let name = node.text("conname");
            not_null_name = not_null_name.take().or((!name.is_empty()).then_some(name));
        } else if node.is("contype", "CONSTR_DEFAULT") {
            options.push(ColumnOption::Default(node.one("raw_expr", written)?));
        } else if node.is("contype", "CONSTR_GENERATED")
            && node.is("generated_when", "a")
            && node.is("generated_kind", "s")
        {
            options.push(ColumnOption::Generated(node.one("raw_expr", written)?));
        } else if node.is("contype", "CONSTR_IDENTITY") {
            options.push(ColumnOption::Identity(identity(node)?));
        } else if let Some(Constraint { rule: Rule::ForeignKey(key), .. }) = constraints.last_mut()
            && let Some(said) = ["DEFERRABLE", "DEFERRED"]
                .into_iter()
                .find(|so| node.is("contype", format!("CONSTR_ATTR_{so}")))
        {
            key.rules.timing = Timing::new(true, key.rules.timing.is_deferred() || said == "DEFERRED");
        } else if !["NOT_DEFERRABLE", "IMMEDIATE", "ENFORCED"]
            .iter()
            .any(|so| node.is("contype", format!("CONSTR_ATTR_{so}")))
        {
            constraints.push(constraint(node, Some(&column))?);
        }
        node.skip(&["conname", "is_enforced", "initially_valid"]);
        Ok(())
    })?;
    options.extend(
        node.optional("collClause", |node| Ok(ColumnOption::Collate(name(node.texts("collname")?))))?,
    );
    Ok(ColumnDefinition { name: column, ty: node.one("typeName", type_name)?, options, not_null_name })
}

pub fn constraint(node: &mut Node, column: Option<&str>) -> Read<Constraint> {
    let keys = column.map_or_else(|| node.texts("keys"), |column| Ok(vec![column.into()]))?;
    let rule = match node.text("contype").as_str() {
        "CONSTR_PRIMARY" => Rule::PrimaryKey(keys),
        "CONSTR_UNIQUE" => Rule::Unique(IndexShape {
            included: node.texts("including")?,
            nulls_clash: node.flag("nulls_not_distinct"),
            ..IndexShape::of(keys)
        }),
        "CONSTR_FOREIGN" if node.flag("is_enforced") => Rule::ForeignKey(foreign_key(node, keys)?),
        "CONSTR_CHECK" if node.flag("is_enforced") => {
            node.skip(&["initially_valid"]);
            Rule::Check {
                condition: node.one("raw_expr", written)?,
                is_not_valid: node.flag("skip_validation"),
            }
        }
        _ => return node.unknown(),
    };
    Ok(Constraint { name: node.optional_text("conname"), rule })
}

fn foreign_key(node: &mut Node, column: Vec<String>) -> Read<ForeignKey> {
    node.skip(&["initially_valid"]);
    let action = |letter: String| KeyAction::ALL.into_iter().find(|own| own.letter() == letter).ok_or(letter);
    Ok(ForeignKey {
        columns: [column, node.texts("fk_attrs")?].concat(),
        parent: node.one("pktable", relation)?,
        parent_columns: node.texts("pk_attrs")?,
        set_columns: node.texts("fk_del_set_cols")?,
        rules: KeyRules {
            is_full: node.text("fk_matchtype") == "f",
            on_update: action(node.text("fk_upd_action"))?,
            on_delete: action(node.text("fk_del_action"))?,
            timing: timing(node),
            is_not_valid: node.flag("skip_validation"),
        },
    })
}

fn timing(node: &mut Node) -> Timing {
    Timing::new(node.flag("deferrable"), node.flag("initdeferred"))
}

fn identity(node: &mut Node) -> Read<Identity> {
    node.is("contype", "CONSTR_IDENTITY");
    Ok(Identity { always: node.text("generated_when") == "a", options: sequence_options(node)? })
}

fn sequence_options(node: &mut Node) -> Read<Vec<SequenceOption>> {
    let options = node.all("options", |node| {
        if node.is("defname", "as") {
            node.skip(&["defaction"]);
            return Ok(Some(SequenceOption::Type(node.one("arg", type_name)?)));
        }
        let (option, mut value) = option(node)?;
        let number = value.first().and_then(|digits| digits.parse().ok());
        Ok(Some(match (option.as_str(), number) {
            ("increment", Some(number)) => SequenceOption::Increment(number),
            ("start", Some(number)) => SequenceOption::Start(number),
            ("cache", Some(number)) => SequenceOption::Cache(number),
            ("minvalue", _) => SequenceOption::Min(number),
            ("maxvalue", _) => SequenceOption::Max(number),
            ("restart", _) => SequenceOption::Restart(number),
            ("sequence_name", _) => SequenceOption::Name(name(value)),
            ("owned_by", _) => SequenceOption::OwnedBy(
                value.pop().filter(|_| !value.is_empty()).map(|column| (name(value), column)),
            ),
            ("cycle", _) if value == ["false"] => return Ok(None),
            _ => return Err(option),
        }))
    })?;
    Ok(options.into_iter().flatten().collect())
}

fn change(node: &mut Node) -> Read<TableChange> {
    let (name, lenient, cascade) = (node.text("name"), node.flag("missing_ok"), cascade(node));
    let change = match &node.text("subtype")["AT_".len()..] {
        "AddColumn" => {
            let mut constraints = Vec::new();
            let column = node.one("def", |node| column(node, &mut constraints))?;
            return Ok(TableChange::AddColumn { column, constraints, if_not_exists: lenient });
        }
        "DropColumn" => return Ok(TableChange::DropColumn { name, if_exists: lenient, cascade }),
        "AddConstraint" => {
            return node.one("def", |node| constraint(node, None)).map(TableChange::AddConstraint);
        }
        "DropConstraint" => return Ok(TableChange::DropConstraint { name, if_exists: lenient, cascade }),
        "ChangeOwner" => return Ok(TableChange::SetOwner(role(&mut node.node("newowner").unwrap()).ok())),
        "SetRelOptions" => {
            return node.one("def", |list| list.all("items", storage_option)).map(TableChange::SetOptions);
        }
        "ResetRelOptions" => {
            let reset = |node: &mut Node| option(node).map(|(name, mut value)| (name, value.pop()));
            return node.one("def", |list| list.all("items", reset)).map(TableChange::SetOptions);
        }
        switch @ ("EnableTrigAll" | "EnableTrigUser" | "DisableTrigAll" | "DisableTrigUser") => {
            return Ok(TableChange::SwitchTriggers {
                enable: switch.starts_with("Enable"),
                all: switch.ends_with("All"),
            });
        }
        own if let Some(place) = ["EnableTrig", "DisableTrig", "EnableReplicaTrig", "EnableAlwaysTrig"]
            .iter()
            .position(|kind| *kind == own) =>
        {
            return Ok(TableChange::SwitchTrigger(name, lg_catalog::Switch::ALL[place]));
        }
        "ValidateConstraint" => return Ok(TableChange::ValidateConstraint(name)),
        "AlterConstraint" => {
            return node.one("def", |node| {
                node.skip(&["alterDeferrability", "is_enforced"]);
                Ok(TableChange::AlterConstraint { name: node.text("conname"), timing: timing(node) })
            });
        }
        "SetNotNull" => ColumnChange::SetNotNull,
        "DropNotNull" => ColumnChange::DropNotNull,
        "ColumnDefault" => {
            node.optional("def", written)?.map_or(ColumnChange::DropDefault, ColumnChange::SetDefault)
        }
        "AddIdentity" => ColumnChange::AddIdentity(node.one("def", identity)?),
        "AlterColumnType" => node.one("def", |column| {
            Ok(ColumnChange::SetType {
                ty: column.one("typeName", type_name)?,
                using: column.optional("raw_default", expr)?,
            })
        })?,
        other => return Err(other.into()),
    };
    Ok(TableChange::AlterColumn { name, change })
}

fn print_indexed(indexed: &mut Indexed) {
    if let Indexed::Computed(text) = indexed {
        *text = format!("{:?}", lg_syntax::expression(text).unwrap());
    }
}

fn indexed(node: &mut Node) -> Read<Indexed> {
    Ok(node.optional("expr", written)?.map_or_else(|| Indexed::Column(node.text("name")), Indexed::Computed))
}

pub fn unordered(node: &mut Node) -> &mut Node {
    node.is("ordering", "SORTBY_DEFAULT");
    node.is("nulls_ordering", "SORTBY_NULLS_DEFAULT");
    node
}
