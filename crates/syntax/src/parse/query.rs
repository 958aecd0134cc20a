//! Queries, but for their `FROM`.

use lg_types::Result;

use super::{LINK_HEIGHT, Parser, unsupported};
use crate::ast::{
    Alias, Body, Expr, FromItem, Grouping, IfTaken, Literal, Lock, LockStrength, Name, NamedQuery, Output,
    Query, Select, SetOperator, SortBy, Source, With,
};
use crate::keyword::needs_as;
use crate::lexer::Kind;

/// `SELECT outputs FROM table`
pub(super) fn select_from(outputs: Vec<Output>, table: Name) -> Query {
    let from = vec![FromItem { span: table.span, source: Source::Relation(table), alias: None }];
    Select { outputs, from, ..Select::default() }.into()
}

impl Parser<'_> {
    pub fn query(&mut self) -> Result<Query> {
        self.nested(|parser| parser.with().and_then(|with| parser.query_after(with)))
    }

    /// A query in brackets, if one comes next.
    pub(super) fn subquery(&mut self) -> Result<Option<Box<Query>>> {
        if self.ahead(0).opens_query { Ok(Some(Box::new(self.bracketed(Self::query)?))) } else { Ok(None) }
    }

    pub(super) fn with(&mut self) -> Result<Option<With>> {
        self.after("with", |parser| {
            let recursive = !matches!(parser.ahead(1).text, "as" | "(") && parser.eat("recursive");
            Ok(With { recursive, queries: parser.list(Self::named_query)? })
        })
    }

    fn named_query(&mut self) -> Result<NamedQuery> {
        let alias = Alias { name: self.name()?, columns: self.optional_list(Self::name)? };
        self.expect("as")?;
        let materialized =
            self.eat_any(&["materialized", "not materialized"]).map(|how| how == "materialized");
        let query = self.bracketed(|parser| {
            parser.nested(|parser| match (parser.with()?, parser.peek()) {
                (with, "insert" | "update" | "delete" | "merge") => {
                    Ok(Body::Write(parser.data_after(with)?).into())
                }
                (with, _) => parser.query_after(with),
            })
        })?;
        self.refuse_any("", &["search depth", "search breadth", "cycle"])?;
        Ok(NamedQuery { alias, materialized, query })
    }

    /// A query in brackets takes the clauses around them as its own, so it cannot have them twice.
    pub(super) fn query_after(&mut self, with: Option<With>) -> Result<Query> {
        let mut query = self.set_operations(&["union", "except"], |parser| {
            parser.set_operations(&["intersect"], Self::simple_query)
        })?;
        if with.is_some() {
            self.check_once(query.with.is_some(), "WITH")?;
            query.with = with;
        }
        if self.sees("order") {
            self.check_once(!query.order.is_empty(), "ORDER BY")?;
            query.order = self.order_by()?;
        }
        let locks_first = self.locks(&mut query.locks)?;
        while matches!(self.peek(), "limit" | "fetch" | "offset") {
            if self.sees("offset") {
                self.check_once(query.offset.is_some(), "OFFSET")?;
                query.offset = Some(self.offset()?);
            } else {
                self.check_once(query.limit.is_some(), "LIMIT")?;
                query.limit = Some(self.limit()?);
            }
        }
        if !locks_first {
            self.locks(&mut query.locks)?;
        }
        Ok(query)
    }

    fn check_once(&self, given: bool, clause: &str) -> Result<()> {
        if given { Err(self.mistake(format_args!("multiple {clause} clauses not allowed"))) } else { Ok(()) }
    }

    fn set_operations(
        &mut self,
        words: &[&'static str],
        side: fn(&mut Self) -> Result<Query>,
    ) -> Result<Query> {
        let mut query = side(self)?;
        while let Some(word) = self.eat_any(words) {
            let operator = match word {
                "union" => SetOperator::Union,
                "except" => SetOperator::Except,
                _ => SetOperator::Intersect,
            };
            let all = self.eat_any(&["all", "distinct"]) == Some("all");
            query = Body::SetOperation { operator, all, left: Box::new(query), right: Box::new(side(self)?) }
                .into();
            self.grow(LINK_HEIGHT)?;
        }
        Ok(query)
    }

    fn simple_query(&mut self) -> Result<Query> {
        let first = self.at;
        if self.sees("(") {
            return self.bracketed(Self::query);
        }
        Ok(match self.expect_any(&["select", "values", "table"])? {
            "select" => self.select()?.into(),
            "values" => Body::Values(self.list(|parser| parser.bracketed_list(Self::expr))?).into(),
            _ => select_from(vec![Output::Star { table: None, span: self.span(first) }], self.relation()?),
        })
    }

    fn select(&mut self) -> Result<Select> {
        let distinct = match self.eat_any(&["all", "distinct on", "distinct"]) {
            Some("distinct on") => Some(self.bracketed_list(Self::expr)?),
            Some("distinct") => Some(Vec::new()),
            _ => None,
        };
        let outputs = if distinct.is_none() && self.ends_list(0) { Vec::new() } else { self.outputs()? };
        self.refuse("into", "SELECT INTO")?;
        let (from, filter) =
            (self.list_after("from", Self::table_reference)?, self.after("where", Self::expr)?);
        self.refuse_any("", &["group by distinct"])?;
        let grouped = self.eat_any(&["group by all", "group by"]).is_some();
        let group_by = if grouped { self.list(Self::grouping)? } else { Vec::new() };
        let having = self.after("having", Self::expr)?;
        let windows = self.list_after("window", |parser| {
            let name = parser.name()?;
            parser.expect("as")?;
            Ok((name, parser.window()?))
        })?;
        Ok(Select { distinct, outputs, from, filter, group_by, having, windows })
    }

    /// Whether the token at `distance` can follow a select list or a `GROUP BY`.
    pub(super) fn ends_list(&self, distance: usize) -> bool {
        let word = self.ahead(distance).text;
        matches!(
            word,
            "" | ")" | "into" | "from" | "where" | "group" | "having" | "window" | "order" | "limit"
        ) || matches!(word, "offset" | "fetch" | "for" | "union" | "intersect" | "except")
            || matches!(word, "on" | "returning" | "with")
    }

    pub(super) fn outputs(&mut self) -> Result<Vec<Output>> {
        self.list(|parser| {
            let first = parser.at;
            if parser.eat("*") {
                return Ok(Output::Star { table: None, span: parser.span(first) });
            }
            let last_dot = (1..).step_by(2).take_while(|&at| parser.ahead(at).text == ".").last();
            if last_dot.is_none_or(|dot| parser.ahead(dot + 1).text != "*")
                || !parser.sees_name()
                || parser.sees_whole_row()
            {
                let (expr, alias) = (parser.output_expr()?, parser.output_alias()?);
                if parser.unnamed.is_some() && alias.is_none() {
                    let end = parser.span(first).end;
                    parser.unnamed.get_or_insert_default().push((expr.clone(), end));
                }
                return Ok(Output::Expr { expr, alias });
            }
            let table = Some(parser.dotted(Self::name)?);
            parser.expect(". *")?;
            if parser.sees_infix() {
                return unsupported("a reference to a whole row");
            }
            // An alias may follow, and names nothing. It must go when the star is spelled out.
            parser.output_alias()?;
            Ok(Output::Star { table, span: parser.span(first) })
        })
    }

    fn output_alias(&mut self) -> Result<Option<String>> {
        let bare = self.kind() == Kind::QuotedName || self.kind() == Kind::Word && !needs_as(self.peek());
        if bare || self.eat("as") { self.label().map(Some) } else { Ok(None) }
    }

    fn grouping(&mut self) -> Result<Grouping> {
        let sets = |parser: &mut Self| parser.bracketed_list(Self::keys);
        Ok(match (self.peek(), self.ahead(1).text) {
            ("(", ")") if self.eat("( )") => Grouping::Keys(Vec::new()),
            ("rollup", "(") if self.eat("rollup") => Grouping::Rollup(sets(self)?),
            ("cube", "(") if self.eat("cube") => Grouping::Cube(sets(self)?),
            _ if self.eat("grouping sets") => Grouping::Sets(self.bracketed_list(Self::grouping)?),
            _ => Grouping::Keys(self.keys()?),
        })
    }

    /// Brackets around a whole key only group its parts, and make no row of them.
    fn keys(&mut self) -> Result<Vec<Expr>> {
        if self.sees("(") && !self.ahead(0).opens_query {
            let past = self.ahead(0).past as usize - self.at;
            if self.ahead(past).text == "," || self.ends_list(past) {
                return Ok(self.bracketed_list(Self::keys)?.into_iter().flatten().collect());
            }
        }
        Ok(vec![self.expr()?])
    }

    pub(super) fn order_by(&mut self) -> Result<Vec<SortBy>> {
        let keys =
            self.after("order", |parser| parser.expect("by").and_then(|()| parser.list(Self::sort_by)));
        keys.map(Option::unwrap_or_default)
    }

    pub(super) fn sort_by(&mut self) -> Result<SortBy> {
        let expr = self.expr()?;
        self.refuse("using", "ORDER BY with USING")?;
        let (descending, nulls_first) = self.direction();
        Ok(SortBy { expr, descending, nulls_first })
    }

    /// As in [`SortBy`].
    pub(super) fn direction(&mut self) -> (bool, Option<bool>) {
        let descending = self.eat_any(&["asc", "desc"]) == Some("desc");
        (descending, self.eat_any(&["nulls first", "nulls last"]).map(|place| place == "nulls first"))
    }

    fn limit(&mut self) -> Result<Expr> {
        match self.expect_any(&["limit all", "limit", "fetch first", "fetch next"])? {
            "limit all" => return Ok(Expr::literal(Literal::Null)),
            "limit" => return self.expr(),
            _ => {}
        }
        let count = match (self.peek(), self.ahead(1).text) {
            ("row" | "rows", "only" | "with") => Expr::literal(Literal::Number("1".into())),
            _ => self.row_count()?,
        };
        self.expect_any(&["row", "rows"])?;
        self.refuse_any("", &["with ties"])?;
        self.expect("only").map(|()| count)
    }

    /// What may stand before `ROWS`.
    fn row_count(&mut self) -> Result<Expr> {
        if !self.sees_number() {
            return self.operand();
        }
        let (first, number) = (self.at, self.number()?);
        Ok(Expr::Literal(Literal::Number(number), self.span(first)))
    }

    fn offset(&mut self) -> Result<Expr> {
        self.expect("offset")?;
        if self.sees_prefix() && !(self.sees_number() && matches!(self.ahead(2).text, "row" | "rows")) {
            return self.expr();
        }
        self.nested(|parser| {
            let count = parser.row_count()?;
            if parser.eat_any(&["row", "rows"]).is_some() { Ok(count) } else { parser.expr_from(count) }
        })
    }

    /// Says whether a clause came.
    fn locks(&mut self, locks: &mut Vec<Lock>) -> Result<bool> {
        let found = self.sees("for");
        if self.eat("for read only") {
            return Ok(found);
        }
        while self.eat("for") {
            let strength = match self.expect_any(&["update", "no key update", "share", "key share"])? {
                "update" => LockStrength::Update,
                "no key update" => LockStrength::NoKeyUpdate,
                "share" => LockStrength::Share,
                _ => LockStrength::KeyShare,
            };
            let of = self.list_after("of", |parser| match (parser.name()?, parser.peek()) {
                (_, ".") => Err(parser.mistake("a locking clause must specify unqualified relation names")),
                (name, _) => Ok(name),
            })?;
            let if_taken = match self.eat_any(&["nowait", "skip locked"]) {
                Some("nowait") => IfTaken::Fail,
                Some(_) => IfTaken::Skip,
                None => IfTaken::Wait,
            };
            locks.push(Lock { strength, of, if_taken });
        }
        Ok(found)
    }
}
