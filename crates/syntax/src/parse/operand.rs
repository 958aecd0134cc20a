//! What operators apply to.

use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{Expr, Literal, Name, Subscript, TypeName, Yield};
use crate::keyword::Class;
use crate::lexer::Kind;

impl Parser<'_> {
    pub(super) fn operand(&mut self) -> Result<Expr> {
        let first = self.at;
        let literal = match (self.kind(), self.peek()) {
            (Kind::Integer | Kind::Decimal, _) => Literal::Number(self.number()?),
            (Kind::PlainString | Kind::String, _) => Literal::String(self.string()?),
            (Kind::Bits, _) => return unsupported("a bit string"),
            (Kind::Parameter, text) => {
                let too_high =
                    |_| error!(LIMIT_EXCEEDED, "a statement can have at most {} parameters", u16::MAX);
                let number: u16 = text[1..].parse().map_err(too_high)?;
                self.take();
                return self.selections(Expr::Param(number.into()));
            }
            (_, "(") => return self.in_brackets(),
            (_, "null") if self.eat("null") => Literal::Null,
            (_, truth @ ("true" | "false")) if self.eat(truth) => Literal::Bool(truth == "true"),
            _ => return self.named_operand(),
        };
        Ok(Expr::Literal(literal, self.span(first)))
    }

    fn in_brackets(&mut self) -> Result<Expr> {
        if let Some(query) = self.subquery()? {
            return self.selections(Expr::Subquery(Yield::Value, query));
        }
        match <[Expr; 1]>::try_from(self.bracketed_list(Self::expr)?) {
            Ok([only]) => self.selections(only),
            Err(fields) => self.row(fields),
        }
    }

    fn row(&self, fields: Vec<Expr>) -> Result<Expr> {
        self.refuse_any("", &["overlaps"]).map(|()| Expr::Row(fields))
    }

    fn named_operand(&mut self) -> Result<Expr> {
        let (word, bracket) = (self.peek(), self.ahead(1).text == "(");
        match word {
            "case" => self.case(),
            "array" if !bracket && self.eat(word) => self.array(),
            "array" | "exists" if bracket && self.eat(word) => {
                let yields = if word == "array" { Yield::Array } else { Yield::Exists };
                Ok(Expr::Subquery(yields, Box::new(self.bracketed(Self::query)?)))
            }
            "row" if bracket && self.eat(word) => {
                let fields = if self.eat("( )") { Vec::new() } else { self.bracketed_list(Self::expr)? };
                self.row(fields)
            }
            "unique" if bracket || self.sees("unique nulls") => unsupported("the UNIQUE predicate"),
            // The national character set is the only one.
            "n" if self.is_string(1) && self.text[self.ahead(0).start + 1..].starts_with('\'') => {
                self.take();
                self.typed_literal(TypeName::new("bpchar"))
            }
            _ if self.sees_type_of_literal() => self.standard_literal(),
            _ => match self.special_call()? {
                Some(call) => Ok(call),
                None => self.column_or_call(),
            },
        }
    }

    fn column_or_call(&mut self) -> Result<Expr> {
        let (is_column, is_function) = (self.sees_name(), self.is_name(0, &[Class::Function]));
        if !is_column && !is_function {
            return Err(self.unexpected());
        }
        let is_whole_row = self.sees_whole_row();
        let name = self.dotted(if self.ahead(1).text == "." { Self::name } else { Self::label })?;
        let callable = is_function || !name.qualifier.is_empty();
        if callable && self.sees("(") && !self.is_string(self.ahead(0).past as usize - self.at) {
            let mut call = self.call(name)?;
            self.aggregate_clauses(&mut call)?;
            Ok(Expr::Call(call))
        } else if callable && (self.sees("(") || self.is_string(0)) {
            let modifiers = self.modifiers()?;
            self.typed_literal(TypeName { name, modifiers, fields: None, array: false })
        } else if is_column && is_whole_row {
            self.expect(". *").map(|()| Expr::Column(Name { qualifier: vec![name.name], ..Name::new("*") }))
        } else if is_column {
            self.refuse(". *", "a reference to a whole row")?;
            self.selections(Expr::Column(name))
        } else {
            Err(self.unexpected())
        }
    }

    /// Whether `row.*` comes next as one side of a comparison, or before a cast. Elsewhere it may stand for all of that row's fields.
    pub(super) fn sees_whole_row(&self) -> bool {
        const SIGNS: [&str; 3] = ["=", "<>", "!="];
        let before = |distance| self.at.checked_sub(distance).map_or("", |at| self.tokens[at].text);
        [1, 2].map(|at| self.ahead(at).text) == [".", "*"]
            && (SIGNS.contains(&before(1))
                || [2, 1].map(before) == ["distinct", "from"]
                || SIGNS.contains(&self.ahead(3).text)
                || self.ahead(3).text == "::"
                || self.ahead(3).text == "is" && matches!(self.ahead(4).text, "distinct" | "not" | "null"))
    }

    pub(super) fn typed_literal(&mut self, ty: TypeName) -> Result<Expr> {
        Ok(Expr::Cast(Box::new(self.string_literal()?), Box::new(ty)))
    }

    pub(super) fn string_literal(&mut self) -> Result<Expr> {
        let (first, text) = (self.at, self.string()?);
        Ok(Expr::Literal(Literal::String(text), self.span(first)))
    }

    /// Any `[1]`, `[1:2]` and `.field` after `value`.
    fn selections(&mut self, mut value: Expr) -> Result<Expr> {
        loop {
            value = if self.eat(".") {
                self.refuse("*", "expanding a row with .*")?;
                Expr::Field(Box::new(value), self.label()?)
            } else if self.sees("[") {
                let subscripts = std::iter::from_fn(|| self.after("[", Self::subscript).transpose());
                let subscripts: Vec<_> = subscripts.collect::<Result<_>>()?;
                // A list here, but once bound each lies on top of the last.
                self.grow(subscripts.len() - 1)?;
                Expr::Subscripts(Box::new(value), subscripts)
            } else {
                return Ok(value);
            };
            self.grow(1)?;
        }
    }

    fn subscript(&mut self) -> Result<Subscript> {
        let low = if self.sees(":") { None } else { Some(self.expr()?) };
        let subscript = match (low, self.eat(":")) {
            (Some(index), false) => Subscript::Index(index),
            (low, _) => Subscript::Slice(low, if self.sees("]") { None } else { Some(self.expr()?) }),
        };
        self.expect("]").map(|()| subscript)
    }

    fn array(&mut self) -> Result<Expr> {
        self.expect("[")?;
        if self.sees("[") {
            return unsupported("a multidimensional array");
        }
        let items = if self.sees("]") { Vec::new() } else { self.list(Self::expr)? };
        self.expect("]").map(|()| Expr::Array(items))
    }

    fn case(&mut self) -> Result<Expr> {
        self.expect("case")?;
        let operand = if self.sees("when") { None } else { Some(Box::new(self.expr()?)) };
        let mut branches = Vec::new();
        while branches.is_empty() || self.sees("when") {
            self.expect("when")?;
            let test = self.expr()?;
            self.expect("then")?;
            branches.push((test, self.expr()?));
        }
        let otherwise = self.after("else", Self::expr)?.map(Box::new);
        self.expect("end").map(|()| Expr::Case { operand, branches, otherwise })
    }
}
