//! The items of `FROM`, and their joins.

use lg_types::Result;

use super::{LINK_HEIGHT, Parser, unsupported};
use crate::ast::{Alias, Expr, FromItem, Join, JoinCondition, JoinKind, Source};
use crate::keyword::Class;

impl Parser<'_> {
    pub(super) fn table_reference(&mut self) -> Result<FromItem> {
        self.nested(Self::joins)
    }

    fn joins(&mut self) -> Result<FromItem> {
        let (first, mut left) = (self.at, self.joined_item()?);
        while matches!(self.peek(), "cross" | "natural" | "inner" | "left" | "right" | "full" | "join") {
            let keyword = self.at;
            let implied = match self.eat_any(&["cross", "natural"]) {
                Some("cross") => Some(JoinCondition::Cross),
                Some(_) => Some(JoinCondition::Natural(self.span(keyword))),
                None => None,
            };
            let kind = if implied == Some(JoinCondition::Cross) { JoinKind::Inner } else { self.join_kind() };
            self.expect("join")?;
            let (right, condition) = match implied {
                Some(condition) => (self.joined_item()?, condition),
                // In `a JOIN b JOIN c ON x ON y`, the second join comes first.
                None => (self.table_reference()?, self.join_condition()?),
            };
            let source = Source::Join(Box::new(Join { left, kind, right, condition }));
            left = FromItem { source, alias: None, span: self.span(first) };
            self.grow(LINK_HEIGHT)?;
        }
        Ok(left)
    }

    fn join_kind(&mut self) -> JoinKind {
        let kind = match self.eat_any(&["inner", "left", "right", "full"]) {
            Some("left") => JoinKind::Left,
            Some("right") => JoinKind::Right,
            Some("full") => JoinKind::Full,
            _ => return JoinKind::Inner,
        };
        self.eat("outer");
        kind
    }

    fn join_condition(&mut self) -> Result<JoinCondition> {
        if self.expect_any(&["on", "using"])? == "on" {
            return self.expr().map(JoinCondition::On);
        }
        let columns = self.bracketed_list(Self::name)?;
        self.refuse("as", "an alias for USING").map(|()| JoinCondition::Using(columns))
    }

    fn joined_item(&mut self) -> Result<FromItem> {
        let (first, mut source) = (self.at, self.source()?);
        if let Source::Function { columns, .. } = &mut source
            && self.sees_column_definitions()
        {
            self.eat("as");
            let alias =
                if self.sees("(") { None } else { Some(Alias { name: self.name()?, columns: Vec::new() }) };
            *columns = self.bracketed_list(|parser| {
                let column = (parser.name()?, parser.type_name()?);
                parser.refuse("collate", "a collation in a column definition list").map(|()| column)
            })?;
            return Ok(FromItem { source, alias, span: self.span(first) });
        }
        let alias = match self.eat("as") || self.sees_name() {
            true => Some(Alias { name: self.name()?, columns: self.optional_list(Self::name)? }),
            false => None,
        };
        self.refuse_any("", &["tablesample"])?;
        Ok(FromItem { source, alias, span: self.span(first) })
    }

    /// `AS (a int)`, `AS name (a int)` or `name (a int)`.
    fn sees_column_definitions(&self) -> bool {
        let keyword = usize::from(self.sees("as"));
        let list = keyword + usize::from(self.is_name(keyword, &[Class::Column]));
        list > 0
            && self.ahead(list).text == "("
            && self.is_name(list + 1, &[Class::Column])
            && !matches!(self.ahead(list + 2).text, "," | ")")
    }

    fn source(&mut self) -> Result<Source> {
        let lateral = self.eat("lateral");
        if let Some(query) = self.subquery()? {
            return Ok(Source::Subquery { query, lateral });
        } else if !lateral && self.sees("(") {
            return self.bracketed(|parser| match parser.table_reference()? {
                FromItem { source: join @ Source::Join(_), alias: None, .. } => Ok(join),
                _ => Err(parser.unexpected()),
            });
        }
        self.refuse_any("", &["rows from"])?;
        let past_name = (1..).step_by(2).find(|&at| self.ahead(at).text != ".").unwrap_or(1);
        let special = if self.sees("grouping") { None } else { self.special_call()? };
        let call = match special {
            Some(Expr::Call(call)) => call,
            Some(_) => return unsupported("CAST in FROM"),
            None if lateral || self.ahead(past_name).text == "(" && !self.sees("only") => {
                let name = self.dotted(if past_name > 1 { Self::name } else { Self::function_name })?;
                self.call(name)?
            }
            None => return self.relation().map(Source::Relation),
        };
        Ok(Source::Function { call, ordinality: self.eat("with ordinality"), columns: Vec::new() })
    }
}
