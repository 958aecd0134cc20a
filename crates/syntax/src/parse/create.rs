//! `CREATE` of a table, an index, a view or a sequence.

use lg_catalog::{OnCommit, PatternClass, TEMPORARY_SCHEMA};
use lg_types::{Result, error};
use lg_value::key::Order;

use super::{Parser, unsupported};
use crate::ast::{
    CreateIndex, CreateTable, CreateView, Define, Expr, IndexKey, IndexShape, Indexed, Like, Query,
    StorageOption, Written,
};
use crate::keyword::{Class, class};
use crate::lexer::Kind;

impl Parser<'_> {
    pub(super) fn create(&mut self, or_replace: bool) -> Result<Define> {
        if matches!(self.peek(), "temp" | "temporary" | "local" | "global") {
            self.eat_any(&["local", "global"]);
            self.expect_any(&["temp", "temporary"])?;
            return self.create_temporary(or_replace);
        }
        self.refuse_any(
            "CREATE",
            &["unlogged materialized view", "unlogged recursive view", "unlogged sequence", "unlogged view"],
        )?;
        let kinds =
            ["view", "table", "unlogged table", "index", "unique index", "sequence", "materialized view"];
        Ok(match self.expect_any(if or_replace { &kinds[..1] } else { &kinds })? {
            "view" => Define::CreateView(self.create_view(or_replace)?),
            "table" | "unlogged table" => Define::CreateTable(self.create_table()?),
            "materialized view" => self.create_materialized_view()?,
            "sequence" => Define::CreateSequence {
                if_not_exists: self.eat("if not exists"),
                name: self.qualified_name()?,
                options: self.sequence_options()?,
            },
            index => {
                let concurrently = self.eat("concurrently");
                Define::CreateIndex(self.create_index(index == "unique index")?).concurrently_if(concurrently)
            }
        })
    }

    /// `TEMPORARY` only says which schema is meant.
    fn create_temporary(&mut self, or_replace: bool) -> Result<Define> {
        self.refuse_any("CREATE", &["recursive view"])?;
        if !matches!(self.peek(), "table" | "view" | "sequence") {
            return Err(self.unexpected());
        }
        let mut define = self.create(or_replace)?;
        if let Define::CreateTable(CreateTable { name, .. })
        | Define::CreateView(CreateView { name, .. })
        | Define::CreateSequence { name, .. } = &mut define
        {
            if name.qualifier.last().is_some_and(|schema| schema != TEMPORARY_SCHEMA) {
                return Err(error!(
                    INVALID_TABLE_DEFINITION,
                    "cannot create temporary relation in non-temporary schema"
                ));
            }
            name.qualifier = vec![TEMPORARY_SCHEMA.into()];
        }
        Ok(define)
    }

    fn create_table(&mut self) -> Result<CreateTable> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.qualified_name()?);
        self.refuse("of", "a typed table")?;
        self.refuse("partition of", "partitioning a table")?;
        let has_headings =
            self.sees("(") && self.is_name(1, &[Class::Column]) && matches!(self.ahead(2).text, "," | ")");
        let headings = if has_headings { self.bracketed_list(Self::name)? } else { Vec::new() };
        let (listed, mut columns, mut constraints) =
            (!has_headings && self.sees("("), Vec::new(), Vec::new());
        let mut likes = Vec::new();
        if listed && !self.eat("( )") {
            self.bracketed_list(|parser| {
                if parser.eat("like") {
                    return parser.like_model(columns.len()).map(|like| likes.push(like));
                }
                match parser.table_constraint()? {
                    Some(constraint) => constraints.push(constraint),
                    None => columns.push(parser.column_definition(&mut constraints)?),
                }
                Ok(())
            })?;
        }
        let options = self.table_options()?;
        let on_commit = match self
            .after("on commit", |parser| parser.expect_any(&["preserve rows", "delete rows", "drop"]))?
        {
            Some("drop") => OnCommit::Drop,
            Some("delete rows") => OnCommit::DeleteRows,
            _ => OnCommit::PreserveRows,
        };
        self.refuse_any("CREATE TABLE with", &["tablespace"])?;
        let query = if listed { None } else { Some(Box::new(self.table_query()?)) };
        let skips_data = !listed && self.skips_data();
        Ok(CreateTable {
            name,
            if_not_exists,
            columns,
            constraints,
            options,
            query,
            headings,
            skips_data,
            on_commit,
            likes,
        })
    }

    fn like_model(&mut self, place: usize) -> Result<Like> {
        let (model, mut included) = (self.qualified_name()?, 0);
        while let Some(verb) = self.eat_any(&["including", "excluding"]) {
            let bits = if self.eat("all") { Like::ALL } else { Like::bit(self.expect_any(&Like::PARTS)?) };
            included = if verb == "including" { included | bits } else { included & !bits };
        }
        Ok(Like { place, model, included })
    }

    fn create_materialized_view(&mut self) -> Result<Define> {
        let (if_not_exists, name, headings) =
            (self.eat("if not exists"), self.qualified_name()?, self.optional_list(Self::name)?);
        let options = self.table_options()?;
        self.refuse_any("", &["tablespace"])?;
        let query = self.expect("as").and_then(|()| self.written(Self::query))?;
        let table = CreateTable {
            if_not_exists,
            headings,
            options,
            skips_data: self.skips_data(),
            ..CreateTable::named(name)
        };
        Ok(Define::CreateMaterializedView { table, query })
    }

    fn table_options(&mut self) -> Result<Vec<StorageOption>> {
        self.refuse("partition by", "partitioning a table")?;
        self.refuse_any("CREATE TABLE with", &["inherits", "using", "without oids"])?;
        self.with_options()
    }

    fn table_query(&mut self) -> Result<Query> {
        self.expect("as")?;
        self.refuse_any("CREATE TABLE AS", &["execute"])?;
        self.query()
    }

    pub(super) fn skips_data(&mut self) -> bool {
        self.eat_any(&["with data", "with no data"]) == Some("with no data")
    }

    fn with_options(&mut self) -> Result<Vec<StorageOption>> {
        self.after("with", Self::storage_options).map(Option::unwrap_or_default)
    }

    pub(super) fn storage_options(&mut self) -> Result<Vec<StorageOption>> {
        self.bracketed_list(|parser| {
            let name = parser.option_name()?;
            let value = parser.after("=", |parser| match parser.kind() {
                Kind::Word if class(parser.peek()) == Class::Reserved || parser.sees("none") => {
                    parser.label()
                }
                Kind::Word | Kind::QuotedName => match parser.type_name()? {
                    word if word.modifiers.is_empty() && !word.array => Ok(word.name.to_string()),
                    _ => unsupported("a type as an option's value"),
                },
                Kind::Operator if !parser.sees_number() => unsupported("an operator as an option's value"),
                _ => parser.value(),
            })?;
            Ok((name, value.or_else(|| Some("true".into()))))
        })
    }

    pub(super) fn option_name(&mut self) -> Result<String> {
        let name = self.label()?;
        if self.sees(".") { unsupported(format_args!("an option for {name}")) } else { Ok(name) }
    }

    fn create_index(&mut self, unique: bool) -> Result<CreateIndex> {
        let if_not_exists = self.eat("if not exists");
        let name = if if_not_exists || !self.sees("on") { Some(self.name()?) } else { None };
        self.expect("on")?;
        let table = self.relation()?;
        if let Some(method) =
            self.after("using", Self::name)?.filter(|method| method != "btree" && method != "hash")
        {
            return unsupported(format_args!("an index USING {method}"));
        }
        let keys = self.bracketed_list(|parser| {
            let ((value, class), (descending, nulls_first)) = (parser.indexed()?, parser.direction());
            let order = Order { descending, nulls_first: nulls_first.unwrap_or(descending) };
            Ok(IndexKey { value, class, order })
        })?;
        let (included, nulls_clash, options) = (self.included()?, self.nulls_clash(), self.with_options()?);
        self.refuse_any("", &["tablespace"])?;
        let predicate = self.after("where", |parser| parser.enclosed(Self::expr))?;
        let shape = IndexShape { keys, included, predicate, nulls_clash };
        Ok(CreateIndex { name, if_not_exists, unique, table, shape, options })
    }

    /// The text of an expression, with the outer parentheses that PostgreSQL prints, however many it had.
    fn enclosed(&mut self, rule: fn(&mut Self) -> Result<Expr>) -> Result<Written> {
        let (mut first, expr, mut past) = (self.at, rule(self)?, self.at);
        let closes_at =
            |open: usize, past| self.tokens[open].text == "(" && self.tokens[open].past as usize == past;
        while closes_at(first, past) {
            (first, past) = (first + 1, past - 1);
        }
        let last = &self.tokens[past - 1];
        let text = &self.text[self.tokens[first].start..last.start + last.text.len()];
        Ok(match expr {
            Expr::Column(_) => text.into(),
            Expr::Call(_) if closes_at(first + 1, past) => text.into(),
            _ => format!("({text})"),
        })
    }

    fn sees_indexed_column(&self) -> bool {
        self.sees_name() && !matches!(self.ahead(1).text, "(" | ".")
    }

    /// A column, a call, or any expression in parentheses.
    pub(super) fn indexed_expr(&mut self) -> Result<Expr> {
        if self.sees("(") {
            return self.bracketed(Self::expr);
        } else if self.sees_indexed_column() {
            return self.dotted(Self::name).map(Expr::Column);
        } else if let Some(call) = self.special_call()? {
            return Ok(call);
        }
        let name = self.dotted(if self.ahead(1).text == "." { Self::name } else { Self::function_name })?;
        self.call(name).map(Expr::Call)
    }

    fn indexed(&mut self) -> Result<(Indexed, Option<PatternClass>)> {
        let value = match self.sees_indexed_column() {
            true => Indexed::Column(self.name()?),
            false => Indexed::Computed(self.enclosed(Self::indexed_expr)?),
        };
        Ok((value, self.operator_class()?))
    }

    pub(super) fn operator_class(&mut self) -> Result<Option<PatternClass>> {
        self.refuse("collate", "an index with a collation")?;
        let class = PatternClass::ALL.into_iter().find(|class| self.eat(class.name()));
        if class.is_some() && matches!(self.peek(), "(" | ".")
            || class.is_none() && self.sees_name() && !self.sees("nulls first") && !self.sees("nulls last")
        {
            return unsupported("an index with this operator class");
        }
        Ok(class)
    }

    pub(super) fn included(&mut self) -> Result<Vec<String>> {
        let column = |parser: &mut Self| match (
            parser.indexed()?,
            parser.eat_any(&["asc", "desc", "nulls first", "nulls last"]),
        ) {
            ((Indexed::Column(name), None), None) => Ok(name),
            _ => unsupported("an expression, an operator class or an order in INCLUDE"),
        };
        self.after("include", |parser| parser.bracketed_list(column)).map(Option::unwrap_or_default)
    }

    pub(super) fn nulls_clash(&mut self) -> bool {
        self.eat_any(&["nulls distinct", "nulls not distinct"]) == Some("nulls not distinct")
    }

    fn create_view(&mut self, or_replace: bool) -> Result<CreateView> {
        let (name, columns) = (self.qualified_name()?, self.optional_list(Self::name)?);
        self.refuse("with (", "a view with options")?;
        self.expect("as")?;
        let query = self.written(Self::query)?;
        self.refuse_any("", &["with check option", "with cascaded check option", "with local check option"])?;
        Ok(CreateView { name, or_replace, columns, query })
    }
}
