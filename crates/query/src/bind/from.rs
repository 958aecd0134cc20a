//! `FROM`: tables, views, subqueries and functions, and the joins between them.

use std::sync::Arc;

use lg_catalog::{Sequence, Table, View};
use lg_syntax::ast::{self, JoinCondition};
use lg_types::{Error, KeyRange, Result, error};
use lg_value::{Comparison, Expr, Kind, Type, missing, quote_literal};

use super::query::rename;
use super::select::MAX_OUTPUTS;
use super::whole_row::InRow;
use super::{Binder, Clause, Effort, Field, Reach, branch, find_unqualified, refuse, steps};
use crate::optimize::fence;
use crate::plan::{Column, JoinKind, Op, Plan, Rooted, Scan, Source, expr};

/// The key of a table that has no primary key. A query may name it, though `*` leaves it out.
const ROW_ID: &str = "leasegrid_rowid";

/// These came with 0.4.0. A program that is older means its own table by such a name.
const NEWER_SYSTEM_TABLES: &str = "pg_amop pg_amproc pg_authid pg_cast pg_conversion pg_db_role_setting pg_default_acl \
    pg_event_trigger pg_foreign_data_wrapper pg_foreign_server pg_foreign_table pg_init_privs pg_language \
    pg_largeobject_metadata pg_locks pg_operator pg_opfamily pg_policies pg_seclabels pg_sequences pg_shseclabel \
    pg_stat_all_indexes pg_stat_all_tables pg_stat_statements pg_stat_user_indexes pg_stat_user_tables \
    pg_statio_all_tables pg_statio_user_tables pg_subscription pg_transform pg_ts_config pg_ts_dict pg_ts_parser \
    pg_ts_template";

/// Part of a `FROM` clause, and the names that it brings.
struct Item {
    plan: Plan,
    fields: Vec<Field>,
}

/// Makes a row of each item of an array of options.
const OPTIONS: &str = "pg_options_to_table";

impl Binder<'_> {
    /// Brings the clause's names into the current level.
    pub(super) fn from(&mut self, items: &[ast::FromItem]) -> Result<Plan> {
        self.join_all(Item { plan: Plan::unit(), fields: Vec::new() }, items)
    }

    /// The table that an `UPDATE` or `DELETE` writes, joined to the items of its `FROM` or `USING`.
    pub(super) fn joined_to_target(
        &mut self,
        table: &Arc<Table>,
        alias: &str,
        items: &[ast::FromItem],
    ) -> Result<(Plan, Vec<Column>)> {
        let target = self.table_as(table, alias);
        let columns = target.plan.columns();
        self.level().fields.clone_from(&target.fields);
        Ok((self.join_all(target, items)?, columns))
    }

    /// Brings the row that an `INSERT` has written into the current level.
    pub(super) fn written_row(&mut self, table: &Arc<Table>, alias: &str) -> Vec<(Column, usize)> {
        let (columns, fields) = self.stored_columns(table, alias);
        self.level().fields = fields;
        columns
    }

    fn join_all(&mut self, mut all: Item, items: &[ast::FromItem]) -> Result<Plan> {
        for item in items {
            let item = self.item(item)?;
            all = self.join(all, JoinKind::Inner, item, &JoinCondition::Cross)?;
            self.level().fields.clone_from(&all.fields);
        }
        Ok(all.plan)
    }

    fn joined(&mut self, join: &ast::Join) -> Result<Item> {
        let left = self.item(&join.left)?;
        let kind = match join.kind {
            ast::JoinKind::Inner => JoinKind::Inner,
            ast::JoinKind::Left => JoinKind::Left,
            ast::JoinKind::Right => JoinKind::Right,
            ast::JoinKind::Full => JoinKind::Full,
        };
        let lateral = [self.level().fields.clone(), left.fields.clone()].concat();
        let right = self.seeing(lateral, |binder| binder.item(&join.right))?;
        self.join(left, kind, right, &join.condition)
    }

    pub(super) fn seeing<T>(
        &mut self,
        fields: Vec<Field>,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = std::mem::replace(&mut self.level().fields, fields);
        let result = work(self);
        self.level().fields = before;
        result
    }

    fn join(
        &mut self,
        mut left: Item,
        kind: JoinKind,
        mut right: Item,
        constraint: &JoinCondition,
    ) -> Result<Item> {
        let mut tables = right.fields.iter().filter_map(|field| field.table.as_ref());
        if let Some(twice) =
            tables.find(|&table| left.fields.iter().any(|field| field.table.as_ref() == Some(table)))
        {
            return Err(error!(DUPLICATE_ALIAS, "table name \"{twice}\" specified more than once"));
        }
        for (side, is_padded) in [&mut right, &mut left].into_iter().zip(kind.keeps()) {
            if is_padded {
                side.plan =
                    std::mem::replace(&mut side.plan, Plan::unit()).compute(self.witnesses(&mut side.fields));
            }
        }
        let (merged, on) = match constraint {
            JoinCondition::Cross => (Vec::new(), Vec::new()),
            JoinCondition::On(on) => {
                let visible = [&left.fields[..], &right.fields].concat();
                let clause = Clause::Scalar(if kind == JoinKind::Inner {
                    "JOIN conditions"
                } else {
                    "outer JOIN conditions"
                });
                (Vec::new(), self.seeing(visible, |binder| binder.conditions(on, clause))?)
            }
            JoinCondition::Using(names) => self.using(names.clone(), &kind, [&mut left, &mut right])?,
            JoinCondition::Natural(_) => {
                let plain = |item: &Item| -> Vec<String> {
                    item.fields
                        .iter()
                        .filter(|field| field.reach == Reach::Plain)
                        .map(|field| field.name.clone())
                        .collect()
                };
                let (mut common, theirs) = (plain(&left), plain(&right));
                self.note_names(common.iter().chain(&theirs));
                common.retain(|name| theirs.contains(name));
                self.using(common, &kind, [&mut left, &mut right])?
            }
        };
        let fields = [merged, left.fields, right.fields].concat();
        Ok(Item { plan: self.join_plans(left.plan, kind, right.plan, on)?, fields })
    }

    /// Also places the subqueries that the conditions asked for.
    pub(super) fn join_plans(
        &mut self,
        left: Plan,
        kind: JoinKind,
        right: Plan,
        on: Vec<Expr>,
    ) -> Result<Plan> {
        if kind == JoinKind::Inner {
            let both = if left.is_unit() { right } else { correlate(left, kind, right, Vec::new())? };
            return Ok(self.attach_subqueries(both).filter(on));
        }
        let mut before_left = std::mem::take(&mut self.level().steps);
        let computes = before_left.iter().any(|step| matches!(step, Op::Compute(_)));
        refuse([(computes, "comparing a volatile value with a subquery in an outer join's condition")])?;
        branch::keep_to_one_side(&mut before_left, [left.ids(), right.ids()]);
        let before_right = steps::take_dependent(&mut before_left, right.ids());
        let (left, right) = (
            before_left.into_iter().fold(left, Plan::then),
            before_right.into_iter().fold(right, Plan::then),
        );
        correlate(left, kind, right, on)
    }

    /// The merged columns, and the conditions.
    fn using(
        &mut self,
        names: Vec<String>,
        kind: &JoinKind,
        mut sides: [&mut Item; 2],
    ) -> Result<(Vec<Field>, Vec<Expr>)> {
        let (mut merged, mut on) = (Vec::new(), Vec::new());
        for name in names {
            let mut pair = Vec::new();
            for (item, side) in sides.iter_mut().zip(["left", "right"]) {
                let missing = || {
                    error!(
                        UNDEFINED_COLUMN,
                        "column \"{name}\" specified in USING clause does not exist in {side} table"
                    )
                };
                let field = find_unqualified(&item.fields, &name)?.ok_or_else(missing)?;
                self.require_to_read(field);
                pair.push(field.expr.clone());
                item.fields
                    .iter_mut()
                    .filter(|field| field.name == name)
                    .for_each(|field| field.reach = Reach::Qualified);
            }
            pair.iter().for_each(|column| self.note_use(column));
            on.push(self.typer.compare(Comparison::Eq, pair[0].clone(), pair[1].clone())?);
            let left_type = pair[0].ty.clone();
            let given = [0, 1].map(|side| self.declared_type(&pair[side], &sides[side].plan));
            let (mut pair, ty) = self.typer.unify(pair, "JOIN/USING")?;
            let expr = match kind {
                // A chain of such joins must not nest. Any merged column has only what both sides were declared with.
                _ if *kind == JoinKind::Full || self.marks_casts => {
                    let options =
                        |side: Expr| if side.kind == Kind::Coalesce { side.args } else { vec![side] };
                    Expr::new(Kind::Coalesce, ty, pair.into_iter().flat_map(options).collect())
                }
                // Only the right side needs no conversion.
                JoinKind::Inner if left_type != ty && given[0] != given[1] && given[1] == ty.unlimited() => {
                    self.level().merged.push([pair[1].clone(), pair[0].clone()]);
                    pair.remove(1)
                }
                _ => pair.remove(usize::from(*kind == JoinKind::Right)),
            };
            merged.push(Field::new(None, name, expr, Reach::Plain));
        }
        Ok((merged, on))
    }

    /// Without a precision that was only inferred, as a literal's is.
    fn declared_type(&self, value: &Expr, plan: &Plan) -> Type {
        let is_declared = |id| super::types::declared_columns(plan, &self.shared).contains(&id);
        match value.ty.modifier() != -1 && expr::as_column(value).is_some_and(is_declared) {
            true => value.ty.clone(),
            false => value.ty.unlimited(),
        }
    }

    fn item(&mut self, ast::FromItem { source, alias, .. }: &ast::FromItem) -> Result<Item> {
        self.count_relation(usize::from(!matches!(source, ast::Source::Join(_))))?;
        let item = match source {
            ast::Source::Relation(name) => self.relation(name)?,
            ast::Source::Subquery { query, lateral: false }
                if alias.as_ref().is_some_and(|alias| alias.name == lg_bind::AS_BEFORE) =>
            {
                self.subquery_as_before(query)?
            }
            ast::Source::Subquery { query, lateral } => {
                let visible = if *lateral { self.level().fields.clone() } else { Vec::new() };
                let (headings, mut rooted) = self.seeing(visible, |binder| binder.settled_query(query))?;
                if *lateral {
                    self.draw_once(&mut rooted.plan, &rooted.columns);
                }
                Item::new(None, (headings, rooted))
            }
            // A system table of this name has the function's rows.
            ast::Source::Function { call, ordinality: false, .. }
                if matches!(call.name.builtin(), Some("pg_available_extensions" | "pg_get_keywords"))
                    && call.args.is_empty() =>
            {
                self.relation(&call.name)?
            }
            ast::Source::Function { call, ordinality, columns } => {
                self.function_item(call, columns, *ordinality, alias)?
            }
            ast::Source::Join(join) if alias.is_some() => self.joined(join)?.with_row(|_| InRow::AsNamed),
            ast::Source::Join(join) => self.joined(join)?,
        };
        match alias {
            Some(alias) => item.aliased(alias),
            None => Ok(item),
        }
    }

    fn subquery_as_before(&mut self, query: &ast::Query) -> Result<Item> {
        let around = std::mem::replace(&mut self.typer.as_before, true);
        let item = self.seeing(Vec::new(), |binder| {
            let (headings, rooted) = binder.settled_query(query)?;
            if binder.failing_constant(&rooted)?.is_some() {
                binder.spares_constants = binder.typer.keeps_old_rule();
            }
            let mut item = Item::new(None, (headings, rooted));
            for field in &mut item.fields {
                field.expr = binder.typer.narrow(field.expr.clone())?;
            }
            Ok(item)
        });
        self.typer.as_before = around;
        item
    }

    fn relation(&mut self, written: &ast::Name) -> Result<Item> {
        let schema = written.qualifier.last().map(String::as_str);
        let item =
            |found| Item::new(Some(&written.name), found).with_row(|name| InRow::Declared(name.into()));
        if schema.is_none()
            && let Some(cte) = self.cte_named(&written.name)?
        {
            return Ok(Item::new(Some(&written.name), cte));
        }
        if let Some(rows) = self.transition_table(written)? {
            return Ok(item(rows));
        }
        let catalog = self.catalog;
        let name = match written.relation(catalog) {
            Err(error) if error.state == lg_types::SqlState::FEATURE_NOT_SUPPORTED => return Err(error),
            found => found.unwrap_or_else(|_| lg_catalog::FullName::new(0, &written.name)),
        };
        let is_hidden = catalog.has_relation(&name) && self.namespace().is_system_table(written);
        if is_hidden && self.within.is_none() {
            super::types::check_not_before_system(catalog, lg_catalog::Space::Relations, &name)?;
            if NEWER_SYSTEM_TABLES.split(' ').any(|own| own == name.local) {
                return Err(Error::new(
                    lg_types::SqlState(*b"42P09"),
                    format!("table name \"{name}\" is ambiguous"),
                )
                .with_detail(format!("Write {} or pg_catalog.{name}.", catalog.qualified_sql(&name))));
            }
        }
        // In 0.1.0 and 0.2.0 the user's came first.
        if !is_hidden || self.typer.keeps_old_rule() {
            if catalog.has_relation(&name) && self.within.is_none() && !self.relations.contains(&name) {
                self.relations.push(name.clone());
            }
            if let Ok(table) = catalog.table(&name) {
                if table.materialized.as_ref().is_some_and(|own| !own.is_populated) {
                    self.system.note_failing_constant(error!(
                        NOT_IN_PREREQUISITE_STATE,
                        "materialized view \"{name}\" has not been populated"
                    ));
                }
                self.weigh(|scales| scales.indexes(table))?;
                let item = self.table_as(table, &name);
                self.note_table(written, table, &item.fields);
                return Ok(item);
            }
            if let Some(view) = catalog.view(&name) {
                self.note_relation(written, None);
                let mut item = item(self.without_notes(|binder| binder.view(view))?);
                item.fields
                    .iter_mut()
                    .zip(0..)
                    .for_each(|(field, position)| field.stored = Some((view.oid, position)));
                return Ok(item);
            }
            if let Some(sequence) = catalog.sequence(&name) {
                return self.without_notes(|binder| binder.sequence_row(sequence)).map(item);
            }
            refuse([(catalog.has_relation(&name), "selecting from an index")])?;
        }
        let missing = || match schema {
            Some(schema) => missing::relation(&format!("{schema}.{name}")),
            None => missing::relation(&name),
        };
        let in_path = || {
            catalog
                .search
                .path()
                .filter(|_| schema.is_none())
                .find_map(|own| self.system.table(Some(own), &name))
        };
        let table = self.system.table(schema, &name).or_else(in_path).ok_or_else(missing)?;
        self.note_relation(written, Some(&table.schema));
        self.system_tables.push(format!("{}.{}", table.schema, table.name));
        let (headings, types): (Vec<_>, Vec<_>) = table.columns.into_iter().unzip();
        let mut held = self.held(
            Source::System { schema: table.schema, name: table.name },
            &headings,
            types.into_iter().map(|ty| Column::new(0, ty)),
        );
        let Some(oid) = table.oid else { return Ok(item((headings, held))) };
        let (column, mut headings) = (self.names.column("tableoid", Type::Oid), headings);
        held.plan = held.plan.compute(vec![(column.clone(), Expr::constant(oid, Type::Oid))]);
        held.columns.push(column);
        headings.push("tableoid".into());
        let mut item = item((headings, held));
        item.fields.iter_mut().next_back().into_iter().for_each(|field| field.reach = Reach::Named);
        Ok(item)
    }

    /// A sequence reads as one row, of where it stands now.
    fn sequence_row(&mut self, sequence: &Sequence) -> Result<(Vec<String>, Rooted)> {
        let name = quote_literal(&self.catalog.relation_sql(&sequence.name));
        let query = lg_syntax::query(&format!(
            "SELECT coalesce(given, next) AS last_value, 0::int8 AS log_cnt, given IS NOT NULL AS is_called \
             FROM (SELECT pg_sequence_last_value({name}) AS given, leasegrid_sequence_next({name}) AS next) position"
        ))?;
        self.seeing(Vec::new(), |binder| binder.settled_query(&query))
    }

    fn stored_columns(&mut self, table: &Table, alias: &str) -> (Vec<(Column, usize)>, Vec<Field>) {
        let (mut columns, mut fields) = (Vec::new(), Vec::new());
        for (position, stored) in
            table.columns.iter().enumerate().filter(|(_, c)| !c.hidden || c.name == ROW_ID)
        {
            let column = self
                .names
                .column(&stored.name, stored.ty.clone())
                .collated(lg_value::Derived::declared(stored.collation));
            self.stored.insert(column.id, stored.domain);
            if !stored.hidden {
                self.origins.insert(column.id, (table.oid, table.column_number(position) as i16));
            }
            let reach = if stored.hidden { Reach::Named } else { Reach::Plain };
            fields.push(Field {
                table: Some(alias.into()),
                name: stored.name.clone(),
                expr: column.expr(),
                reach,
                in_row: InRow::Declared(stored.name.clone()),
                stored: Some((table.oid, position)),
            });
            columns.push((column, position));
        }
        (columns, fields)
    }

    fn table_as(&mut self, table: &Arc<Table>, alias: &str) -> Item {
        let (columns, fields) = self.stored_columns(table, alias);
        let key = columns
            .iter()
            .filter(|(_, position)| table.key.contains(position))
            .map(|(column, _)| column.id)
            .collect();
        self.level().keys.push((key, columns.iter().map(|(column, _)| column.clone()).collect()));
        let known = self.tables.iter().position(|known| known.id == table.id);
        let index = known.unwrap_or(self.tables.len());
        self.tables.extend(known.is_none().then(|| table.clone()));
        let ranges = vec![KeyRange::default()];
        let scan = Scan {
            table: index,
            columns,
            filter: Vec::new(),
            // Reads can do without an index that no longer binds. Writes report it.
            indexes: table.indexes.iter().flat_map(|index| self.namespace().index(table, index)).collect(),
            lookup: None,
            contested: None,
            ranges,
            slot: 0,
            sieves: Vec::new(),
        };
        Item { plan: Plan::new(Op::Scan(scan), Vec::new()), fields }
    }

    /// A view sees none of the names around its use.
    fn view(&mut self, view: &View) -> Result<(Vec<String>, Rooted)> {
        if self.effort == Effort::Brief {
            return Err(error!(STATEMENT_TOO_COMPLEX, "a view may take long to bind"));
        }
        let text = view.query.sql(self.catalog);
        // After a skipped release, until `finalize` has saved it so.
        let older = (!lg_value::is_active(6)).then(|| lg_syntax::query_of_version_5(&text)).flatten();
        let query = lg_syntax::query(&older.unwrap_or(text))
            .map_err(|cause| Error::internal(format!("view \"{}\" does not parse: {cause}", view.name)))?;
        let around =
            (std::mem::take(&mut self.levels), std::mem::take(&mut self.ctes), self.within.replace(view.oid));
        let rules = (std::mem::take(&mut self.typer.as_before), self.typer.has_narrowed);
        self.foresee_whole_rows(&query);
        let bound = self.with_letters_of(view.name.schema, |own| own.settled_query(&query));
        (self.typer.as_before, self.typer.has_narrowed) = rules;
        (self.levels, self.ctes, self.within) = around;
        let (_, mut rooted) = bound?;
        rooted.plan = fence::around(rooted.plan);
        self.origins.extend(rooted.columns.iter().zip(1..).map(|(own, number)| (own.id, (view.oid, number))));
        Ok((view.columns.iter().map(|(name, _)| name.clone()).collect(), rooted))
    }

    /// Of an option such as `fillfactor=70`.
    fn name_and_value(&mut self, option: &Expr) -> Result<Vec<Expr>> {
        let part =
            |pattern| self.typer.call("substring", vec![option.clone(), Expr::constant(pattern, Type::Text)]);
        ["^[^=]*", "=(.*)"].into_iter().map(part).collect()
    }

    /// The function need not return a set. `unnest` makes a column of each of its arguments.
    fn function_item(
        &mut self,
        call: &ast::Call,
        columns: &[(String, ast::TypeName)],
        ordinality: bool,
        alias: &Option<ast::Alias>,
    ) -> Result<Item> {
        let (name, mut columns) = (call.name.name.as_str(), columns);
        let is_routine = self.names_routine(call);
        if is_routine && !columns.is_empty() {
            let field = |(name, ty): &(String, _)| Ok((name.clone(), super::data_type(ty, self.catalog)?));
            let fields = std::mem::take(&mut columns).iter().map(field).collect::<Result<Vec<_>>>()?;
            self.routines.listed = Some(Type::Record(lg_value::Fields::named(fields)));
        }
        let calls = match call.name.builtin() {
            _ if !columns.is_empty() => vec![super::json_record::objects_of(call)?],
            Some(OPTIONS) if let [ast::Argument { name: None, value }] = &call.args[..] => {
                let texts = ast::TypeName { array: true, ..ast::TypeName::new("text") };
                vec![ast::Call::new(
                    ast::Name::new("unnest"),
                    [ast::Expr::Cast(value.clone().into(), texts.into())],
                )]
            }
            Some("unnest") if call.args.len() > MAX_OUTPUTS => {
                return Err(error!(
                    TOO_MANY_COLUMNS,
                    "functions in FROM can return at most {MAX_OUTPUTS} columns"
                ));
            }
            Some("unnest") if call.args.len() > 1 => {
                let bare = ast::Call { args: Vec::new(), ..call.clone() };
                call.args.iter().map(|arg| ast::Call { args: vec![arg.clone()], ..bare.clone() }).collect()
            }
            _ => vec![call.clone()],
        };
        let heading =
            alias.as_ref().filter(|_| calls.len() == 1).map_or(name.into(), |alias| alias.name.clone());
        let bind = |binder: &mut Self, call| binder.typed(&ast::Expr::Call(Box::new(call)));
        let mut exprs: Vec<Expr> = self
            .in_clause(Clause::From, |binder| calls.into_iter().map(|call| bind(binder, call)).collect())?;
        let is_nested =
            self.level().expand.is_some() && exprs.iter().any(|expr| expr::as_column(expr).is_none());
        refuse([
            (is_nested, "a set-returning function inside another function in FROM"),
            (
                exprs.len() > 1 && exprs.iter().any(|expr| matches!(expr.ty, Type::Record(_))),
                "a function in FROM that returns records",
            ),
        ])?;
        if self.routines.listed.take().is_some() {
            return Err(error!(
                SYNTAX_ERROR,
                "a column definition list is only allowed for functions returning \"record\""
            ));
        }
        let row_of = self.routines.named_result.take().filter(|_| is_routine);
        let mut headings =
            vec![self.routines.heading.take().filter(|_| is_routine).unwrap_or(heading); exprs.len()];
        let is_scalar = columns.is_empty() && !matches!(exprs[0].ty, Type::Record(_));
        if let (Some(OPTIONS), [option]) = (call.name.builtin(), &exprs[..]) {
            exprs = self.name_and_value(option)?;
            headings = vec!["option_name".into(), "option_value".into()];
        } else if !columns.is_empty() {
            exprs =
                columns.iter().map(|column| self.json_column(&exprs[0], column)).collect::<Result<_>>()?;
            headings = columns.iter().map(|(name, _)| name.clone()).collect();
        } else if let Type::Record(fields) = &exprs[0].ty {
            headings = fields.names().collect();
            exprs = headings.iter().map(|name| exprs[0].copy()?.field(name)).collect::<Result<_>>()?;
        } else if super::sets::json_function(name).is_some_and(|(_, rest)| rest.starts_with("array_elements"))
        {
            headings = vec!["value".into()];
        }
        let ordinal = ordinality.then(|| self.names.column("ordinality", Type::Int8));
        exprs.extend(ordinal.as_ref().map(Column::expr));
        headings.extend(ordinality.then(|| "ordinality".into()));
        let plan = self.attach_subqueries(Plan::unit());
        let plan = match self.level().expand.take() {
            Some(Op::Expand { calls, .. }) => plan.then(Op::Expand { calls, ordinal }),
            _ => plan.compute(ordinal.map(|column| (column, expr::int(1))).into_iter().collect()),
        };
        let rooted = self.materialize(plan, headings.iter().map(String::as_str).zip(exprs));
        if let Some(relation) = row_of {
            self.note_row_of(relation, &rooted.columns);
        }
        let item = Item::new(Some(name), (headings, rooted));
        Ok(if is_scalar && item.fields.len() == 1 { item.with_row(|_| InRow::Alone) } else { item })
    }
}

impl Item {
    fn new(table: Option<&str>, (headings, rooted): (Vec<String>, Rooted)) -> Item {
        let field = |(name, column): (String, &Column)| {
            Field::new(table.map(String::from), name, column.expr(), Reach::Plain)
        };
        Item { fields: headings.into_iter().zip(&rooted.columns).map(field).collect(), plan: rooted.plan }
    }

    fn with_row(mut self, in_row: impl Fn(&str) -> InRow) -> Item {
        self.fields.iter_mut().for_each(|field| field.in_row = in_row(&field.name));
        self
    }

    fn aliased(mut self, alias: &ast::Alias) -> Result<Item> {
        self.fields
            .retain(|field| field.reach != Reach::Qualified && field.name != super::whole_row::WITNESS);
        self.fields.sort_by_key(|field| field.reach == Reach::Named);
        let listed = self.fields.iter().filter(|field| field.reach == Reach::Plain);
        let mut headings: Vec<_> = listed.map(|field| field.name.clone()).collect();
        rename(&mut headings, alias)?;
        self.fields.iter_mut().zip(headings).for_each(|(field, heading)| field.name = heading);
        self.fields.iter_mut().for_each(|field| field.table = Some(alias.name.clone()));
        Ok(self)
    }
}

/// A join, or an `Apply` if the right side reads the left's columns.
fn correlate(left: Plan, kind: JoinKind, right: Plan, on: Vec<Expr>) -> Result<Plan> {
    if right.outer_ids().is_disjoint(&left.ids()) {
        return Ok(left.join(kind, right, on));
    }
    refuse([(kind.keeps()[1], "a RIGHT or FULL join whose right side refers to its left")])?;
    Ok(left.apply(kind, right.filter(on)))
}
