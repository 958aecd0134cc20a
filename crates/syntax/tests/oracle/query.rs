//! PostgreSQL's queries and writes, as our tree would hold them.

use lg_syntax::ast::*;

use crate::define::unordered;
use crate::expr::{expr, items, name, sort_by, type_name, window};
use crate::postgres::{Node, Read};

pub fn defined_column(column: &mut Node) -> Read<(String, TypeName)> {
    column.skip(&["is_local"]);
    Ok((column.text("colname"), column.one("typeName", type_name)?))
}

pub fn relation(node: &mut Node) -> Read<Name> {
    node.skip(&["inh"]);
    let mut own = name(
        ["catalogname", "schemaname", "relname"].iter().filter_map(|part| node.optional_text(part)).collect(),
    );
    if node.text("relpersistence") == "t" {
        own.qualifier = vec![lg_catalog::TEMPORARY_SCHEMA.into()];
    }
    Ok(own)
}

pub fn data(node: &mut Node) -> Read<Box<Data>> {
    Ok(Box::new(match node.kind().as_str() {
        "SelectStmt" => Data::Query(query(node)?),
        "InsertStmt" => Data::Insert(Insert {
            with: node.optional("withClause", with)?,
            table: node.one("relation", target)?,
            columns: node.all("cols", |column| Ok(column.text("name")))?,
            overriding_identity: !node.is("override", "OVERRIDING_NOT_SET")
                && node.is("override", "OVERRIDING_SYSTEM_VALUE"),
            source: node.optional("selectStmt", query)?,
            on_conflict: node.optional("onConflictClause", on_conflict)?,
            returning: returning(node)?,
        }),
        "MergeStmt" => Data::Merge(Merge {
            with: node.optional("withClause", with)?,
            table: node.one("relation", target)?,
            source: node.one("sourceRelation", from_item)?,
            on: node.one("joinCondition", expr)?,
            clauses: node.all("mergeWhenClauses", merge_clause)?,
            returning: returning(node)?,
        }),
        "UpdateStmt" | "DeleteStmt" => Data::Modify(Modify {
            with: node.optional("withClause", with)?,
            table: node.one("relation", target)?,
            set: assignments(node)?,
            from: node.all(if node.has("usingClause") { "usingClause" } else { "fromClause" }, from_item)?,
            filter: node.optional("whereClause", expr)?,
            returning: returning(node)?,
        }),
        _ => return node.unknown(),
    }))
}

fn merge_clause(node: &mut Node) -> Read<MergeClause> {
    let when = match node.text("matchKind").as_str() {
        "MERGE_WHEN_MATCHED" => Match::Both,
        "MERGE_WHEN_NOT_MATCHED_BY_SOURCE" => Match::OnlyTarget,
        _ => Match::OnlySource,
    };
    let overriding_identity =
        !node.is("override", "OVERRIDING_NOT_SET") && node.is("override", "OVERRIDING_SYSTEM_VALUE");
    let action = match node.text("commandType").as_str() {
        "CMD_INSERT" => Some(MergeAction::Insert {
            columns: node.all("targetList", |column| Ok(column.text("name")))?,
            overriding_identity,
            values: node.all("values", expr)?,
        }),
        "CMD_DELETE" => Some(MergeAction::Delete),
        _ => assignments(node)?.map(MergeAction::Update),
    };
    Ok(MergeClause { when, condition: node.optional("condition", expr)?, action })
}

fn target(node: &mut Node) -> Read<Target> {
    Ok(Target { name: relation(node)?, alias: node.optional("alias", |alias| Ok(alias.text("aliasname")))? })
}

fn returning(node: &mut Node) -> Read<Vec<Output>> {
    node.optional("returningClause", |clause| clause.all("exprs", output)).map(Option::unwrap_or_default)
}

fn assignments(node: &mut Node) -> Read<Option<Vec<Assignment>>> {
    let value = |node: &mut Node| {
        if node.kind() != "MultiAssignRef" {
            return expr(node);
        }
        match (node.one("source", expr)?, node.number("ncolumns"), node.number("colno")) {
            (Expr::Row(mut row), count, place) if row.len() as i64 == count => {
                Ok(row.remove(place as usize - 1))
            }
            _ => node.unknown(),
        }
    };
    let all = node.all("targetList", |set| {
        Ok(Assignment { column: set.text("name"), value: set.one("val", value)? })
    })?;
    Ok(Some(all).filter(|all| !all.is_empty()))
}

fn on_conflict(node: &mut Node) -> Read<OnConflict> {
    node.skip(&["action"]);
    let column = |node: &mut Node| {
        Ok(unordered(node)
            .optional("expr", expr)?
            .unwrap_or_else(|| Expr::Column(Name::new(node.text("name")))))
    };
    let arbiter = node.optional("infer", |infer| match infer.optional_text("conname") {
        Some(name) => Ok(Arbiter::Constraint(name)),
        None => Ok(Arbiter::Inferred(infer.all("indexElems", column)?, infer.optional("whereClause", expr)?)),
    })?;
    Ok(OnConflict { arbiter, set: assignments(node)?, filter: node.optional("whereClause", expr)? })
}

fn with(node: &mut Node) -> Read<With> {
    let queries = node.all("ctes", |node| {
        let how = node.text("ctematerialized");
        Ok(NamedQuery {
            alias: Alias { name: node.text("ctename"), columns: node.texts("aliascolnames")? },
            materialized: (!how.ends_with("Default")).then(|| how.ends_with("Always")),
            query: node.one("ctequery", query)?,
        })
    })?;
    Ok(With { recursive: node.flag("recursive"), queries })
}

pub fn query(node: &mut Node) -> Read<Query> {
    if matches!(node.kind().as_str(), "InsertStmt" | "UpdateStmt" | "DeleteStmt" | "MergeStmt") {
        return Ok(Body::Write(data(node)?).into());
    }
    let _no_ties =
        node.is("limitOption", "LIMIT_OPTION_DEFAULT") || node.is("limitOption", "LIMIT_OPTION_COUNT");
    let operator = match node.text("op").as_str() {
        "SETOP_NONE" => None,
        "SETOP_UNION" => Some(SetOperator::Union),
        "SETOP_INTERSECT" => Some(SetOperator::Intersect),
        "SETOP_EXCEPT" => Some(SetOperator::Except),
        _ => return node.unknown(),
    };
    let body = match operator {
        Some(operator) => Body::SetOperation {
            operator,
            all: node.flag("all"),
            left: Box::new(node.one("larg", query)?),
            right: Box::new(node.one("rarg", query)?),
        },
        None if node.has("valuesLists") => Body::Values(node.all("valuesLists", items)?),
        None => Body::Select(Box::new(select(node)?)),
    };
    Ok(Query {
        with: node.optional("withClause", with)?,
        body,
        order: node.all("sortClause", sort_by)?,
        limit: node.optional("limitCount", expr)?,
        offset: node.optional("limitOffset", expr)?,
        locks: node.all("lockingClause", lock)?,
    })
}

fn select(node: &mut Node) -> Read<Select> {
    let distinct = node.has("distinctClause").then(|| node.nodes("distinctClause"));
    let keys = |keys: Vec<Node>| {
        keys.into_iter().filter(|key| !key.kind().is_empty()).map(|key| key.read(expr)).collect()
    };
    Ok(Select {
        distinct: distinct.map(keys).transpose()?,
        outputs: node.all("targetList", output)?,
        from: node.all("fromClause", from_item)?,
        filter: node.optional("whereClause", expr)?,
        group_by: node.all("groupClause", grouping)?,
        having: node.optional("havingClause", expr)?,
        windows: node.all("windowClause", |node| Ok((node.text("name"), window(node)?)))?,
    })
}

fn output(node: &mut Node) -> Read<Output> {
    let alias = node.optional_text("name");
    node.one("val", |value| {
        let mut parts = value.clone().nodes("fields");
        if parts.pop().is_none_or(|last| last.kind() != "A_Star") {
            return Ok(Output::Expr { expr: expr(value)?, alias });
        }
        value.skip(&["fields"]);
        let table = Some(Vec::from_iter(parts.iter_mut().map(|part| part.text("sval"))))
            .filter(|parts| !parts.is_empty());
        Ok(Output::Star { table: table.map(name), span: Span::default() })
    })
}

fn grouping(node: &mut Node) -> Read<Grouping> {
    if node.kind() != "GroupingSet" {
        return keys(node).map(Grouping::Keys);
    }
    Ok(match node.text("kind").as_str() {
        "GROUPING_SET_ROLLUP" => Grouping::Rollup(node.all("content", keys)?),
        "GROUPING_SET_CUBE" => Grouping::Cube(node.all("content", keys)?),
        "GROUPING_SET_SETS" => Grouping::Sets(node.all("content", grouping)?),
        _ => Grouping::Keys(Vec::new()),
    })
}

fn keys(node: &mut Node) -> Read<Vec<Expr>> {
    if node.is("row_format", "COERCE_IMPLICIT_CAST") {
        Ok(node.all("args", keys)?.concat())
    } else {
        Ok(vec![expr(node)?])
    }
}

fn lock(node: &mut Node) -> Read<Lock> {
    let strength = match node.text("strength").as_str() {
        "LCS_FORKEYSHARE" => LockStrength::KeyShare,
        "LCS_FORSHARE" => LockStrength::Share,
        "LCS_FORNOKEYUPDATE" => LockStrength::NoKeyUpdate,
        _ => LockStrength::Update,
    };
    let if_taken = match node.text("waitPolicy").as_str() {
        "LockWaitSkip" => IfTaken::Skip,
        "LockWaitError" => IfTaken::Fail,
        _ => IfTaken::Wait,
    };
    let of = node.all("lockedRels", |table| relation(table).map(|name| name.to_string()))?;
    Ok(Lock { strength, of, if_taken })
}

fn from_item(node: &mut Node) -> Read<FromItem> {
    let source = match node.kind().as_str() {
        "RangeVar" => Source::Relation(relation(node)?),
        "RangeSubselect" => {
            Source::Subquery { query: Box::new(node.one("subquery", query)?), lateral: node.flag("lateral") }
        }
        "RangeFunction" => {
            node.skip(&["lateral"]);
            let Expr::Call(call) = node.nodes("functions")[0].nodes("items").remove(0).read(expr)? else {
                return node.unknown();
            };
            let columns = node.all("coldeflist", defined_column)?;
            Source::Function { call, ordinality: node.flag("ordinality"), columns }
        }
        "JoinExpr" => Source::Join(Box::new(join(node)?)),
        _ => return node.unknown(),
    };
    let alias = node.optional("alias", |node| {
        Ok(Alias { name: node.text("aliasname"), columns: node.texts("colnames")? })
    })?;
    Ok(FromItem { source, alias, span: Span::default() })
}

fn join(node: &mut Node) -> Read<Join> {
    let kind = match node.text("jointype").as_str() {
        "JOIN_LEFT" => JoinKind::Left,
        "JOIN_RIGHT" => JoinKind::Right,
        "JOIN_FULL" => JoinKind::Full,
        _ => JoinKind::Inner,
    };
    let condition = match node.optional("quals", expr)? {
        Some(condition) => JoinCondition::On(condition),
        None if node.flag("isNatural") => JoinCondition::Natural(Span::default()),
        None if node.has("usingClause") => JoinCondition::Using(node.texts("usingClause")?),
        None => JoinCondition::Cross,
    };
    Ok(Join { left: node.one("larg", from_item)?, kind, right: node.one("rarg", from_item)?, condition })
}
