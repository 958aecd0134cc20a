//! Operators, by their precedence.

use lg_types::Result;

use super::call::call;
use super::{Parser, unsupported};
use crate::ast::{Candidates, Expr, Literal, Span};
use crate::keyword::needs_as;
use crate::lexer::Kind;

/// How tightly an operator binds. An operand is read up to an operator that binds no tighter than its own.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Level {
    /// In a select list, where a word such as `AT` may be the alias.
    Output,
    Whole,
    Or,
    And,
    Not,
    Is,
    Comparison,
    /// `BETWEEN`, `IN`, `LIKE`, `ILIKE` and `SIMILAR TO`.
    Membership,
    /// Every symbol that has no level of its own.
    Other,
    Sum,
    Product,
    Power,
    Zone,
    Collate,
    Sign,
    Cast,
}

/// Where `AND`, `IN` or `NOT NULL` may come after an expression, it can have few operators that are words.
#[derive(Clone, Copy, PartialEq)]
enum Words {
    All,
    Few,
}

fn symbol_level(symbol: &str) -> Level {
    match symbol {
        "=" | "<" | ">" | "<=" | ">=" | "<>" | "!=" => Level::Comparison,
        "+" | "-" => Level::Sum,
        "*" | "/" | "%" => Level::Product,
        "^" => Level::Power,
        _ => Level::Other,
    }
}

fn negated_if(negated: bool, expr: Expr) -> Expr {
    if negated { Expr::Not(Box::new(expr)) } else { expr }
}

fn operator(left: Option<Expr>, symbol: String, right: Expr) -> Expr {
    Expr::Operator { left: left.map(Box::new), symbol, right: Box::new(right) }
}

impl Parser<'_> {
    pub fn expr(&mut self) -> Result<Expr> {
        self.above(Level::Whole, Words::All)
    }

    pub(super) fn output_expr(&mut self) -> Result<Expr> {
        self.above(Level::Output, Words::All)
    }

    /// See [`Words::Few`].
    pub(super) fn restricted_expr(&mut self) -> Result<Expr> {
        self.above(Level::Whole, Words::Few)
    }

    /// The rest of an expression whose first operand has been read.
    pub(super) fn expr_from(&mut self, first: Expr) -> Result<Expr> {
        self.chain(first, None, Level::Whole, Words::All)
    }

    /// What comes next starts an expression, but is no operand.
    pub(super) fn sees_prefix(&self) -> bool {
        self.kind() == Kind::Operator || matches!(self.peek(), "not" | "default") || self.sees("operator (")
    }

    pub(super) fn sees_infix(&self) -> bool {
        self.infix(Words::All).is_some() && !self.sees_last_word()
    }

    fn above(&mut self, floor: Level, words: Words) -> Result<Expr> {
        self.nested(|parser| {
            let start = parser.at;
            let first = match parser.sees_prefix() {
                true => parser.prefixed(words).inspect(|_| parser.note_operation(start))?,
                false => parser.operand()?,
            };
            parser.chain(first, Some(start), floor, words)
        })
    }

    fn prefixed(&mut self, words: Words) -> Result<Expr> {
        let first = self.at;
        Ok(match self.peek() {
            "not" if words == Words::All && self.eat("not") => {
                negated_if(true, self.above(Level::Not, words)?)
            }
            "default" if words == Words::All && self.eat("default") => Expr::Default,
            "~" | "@" | "|/" | "||/" if self.loose.is_some() => {
                operator(None, self.symbol()?, self.above(Level::Sum, words)?)
            }
            "+" | "-" => match (self.symbol()?, self.above(Level::Sign, words)?) {
                (sign, Expr::Literal(Literal::Number(digits), _)) if sign == "-" => {
                    let digits = digits.strip_prefix('-').map_or_else(|| format!("-{digits}"), String::from);
                    Expr::Literal(Literal::Number(digits), self.span(first))
                }
                (sign, operand) => operator(None, sign, operand),
            },
            _ if self.infix(words) == Some(Level::Other) => {
                operator(None, self.symbol()?, self.above(Level::Other, words)?)
            }
            _ => return Err(self.unexpected()),
        })
    }

    /// The level of the operator that comes next, if one does.
    fn infix(&self, words: Words) -> Option<Level> {
        let second = self.ahead(1).text;
        Some(match (self.kind(), self.peek()) {
            _ if let Some(level) = self.loose_infix() => level,
            (Kind::Operator, symbol) => symbol_level(symbol),
            (_, "::") => Level::Cast,
            (_, "operator") => Level::Other,
            (_, "is") => Level::Is,
            _ if words == Words::Few => return None,
            (_, "or") => Level::Or,
            (_, "and") => Level::And,
            (_, "isnull" | "notnull") => Level::Is,
            (_, "between" | "in" | "like" | "ilike") => Level::Membership,
            (_, "similar") if second == "to" || self.sees_last_word() => Level::Membership,
            (_, "not") if matches!(second, "between" | "in" | "like" | "ilike" | "similar") => {
                Level::Membership
            }
            (_, "at") => Level::Zone,
            (_, "collate") => Level::Collate,
            _ => return None,
        })
    }

    /// The next word could be an alias, and nothing follows it in its item of a select list.
    fn sees_last_word(&self) -> bool {
        self.kind() == Kind::Word
            && !needs_as(self.peek())
            && (self.ahead(1).text == "," || self.ends_list(1))
    }

    /// `left` begins at the token `start`.
    fn chain(&mut self, mut left: Expr, start: Option<usize>, floor: Level, words: Words) -> Result<Expr> {
        while let Some(level) = self.infix(words) {
            if level == floor
                && matches!(level, Level::Is | Level::Comparison | Level::Membership)
                && self.loose.is_none()
            {
                // `a < b < c` means nothing.
                return Err(self.unexpected());
            } else if level <= floor || floor == Level::Output && self.sees_last_word() {
                break;
            }
            left = self.apply(left, level, words)?;
            self.grow(1)?;
            if let Some(start) = start.filter(|_| level > Level::And && level < Level::Cast) {
                self.note_operation(start);
            }
        }
        // In `substring(NOT a SIMILAR b ..)`, the word can only begin a `SIMILAR TO` under the `NOT`.
        let is_under_operator = (Level::Or..=Level::Membership).contains(&floor) && words == Words::All;
        if is_under_operator && self.peek() == "similar" && self.infix(words).is_none() {
            return Err(self.unexpected());
        }
        Ok(left)
    }

    fn apply(&mut self, left: Expr, level: Level, words: Words) -> Result<Expr> {
        Ok(match level {
            Level::Or | Level::And => {
                self.take();
                let mut parts = match (left, level) {
                    (Expr::Or(parts), Level::Or) | (Expr::And(parts), Level::And) => parts,
                    (left, _) => vec![left],
                };
                parts.push(self.above(level, words)?);
                if level == Level::Or { Expr::Or(parts) } else { Expr::And(parts) }
            }
            Level::Is => self.test(Box::new(left), words)?,
            Level::Membership if self.peek() != "operator" => self.membership(left)?,
            Level::Zone => {
                self.refuse_any("", &["at local"])?;
                self.expect("at time zone")?;
                call("timezone", Span::default(), [self.above(level, words)?, left])
            }
            Level::Collate => {
                self.take();
                Expr::Collate(Box::new(left), self.dotted(Self::name)?)
            }
            Level::Cast => {
                self.take();
                Expr::Cast(Box::new(left), Box::new(self.type_name()?))
            }
            _ => {
                let symbol = self.symbol()?;
                if words == Words::All && self.sees_quantifier() {
                    return self.quantified(left, symbol);
                }
                operator(Some(left), symbol, self.above(level, words)?)
            }
        })
    }

    /// `+`, or `OPERATOR(pg_catalog.+)`.
    fn symbol(&mut self) -> Result<String> {
        let plain = |parser: &mut Self| match (parser.kind(), parser.peek()) {
            (Kind::Operator, "!=") if parser.eat("!=") => Ok("<>".to_owned()),
            (Kind::Operator, _) => Ok(parser.take().to_owned()),
            _ => Err(parser.unexpected()),
        };
        if !self.eat("operator") {
            return plain(self);
        }
        self.bracketed(|parser| {
            if parser.sees_name()
                && (parser.name()? != "pg_catalog" || parser.expect(".").map(|()| parser.sees_name())?)
            {
                return unsupported("an operator outside pg_catalog");
            }
            plain(parser)
        })
    }

    fn sees_quantifier(&self) -> bool {
        matches!(self.peek(), "any" | "some" | "all")
    }

    fn quantified(&mut self, left: Expr, symbol: String) -> Result<Expr> {
        let all = self.expect_any(&["any", "some", "all"])? == "all";
        let right = match self.subquery()? {
            Some(query) => Candidates::Query(query),
            None => Candidates::Array(Box::new(self.bracketed(Self::expr)?)),
        };
        Ok(Expr::Quantified { left: Box::new(left), symbol, all, right })
    }

    /// `IS` and what follows it.
    fn test(&mut self, operand: Box<Expr>, words: Words) -> Result<Expr> {
        let negated = match self.expect_any(&["is not", "is", "isnull", "notnull"])? {
            word @ ("isnull" | "notnull") => return Ok(Expr::IsNull { operand, negated: word == "notnull" }),
            phrase => phrase == "is not",
        };
        self.refuse_any("IS", &["document", "json", "normalized", "nfc", "nfd", "nfkc", "nfkd"])?;
        let tests = ["distinct from", "null", "true", "false", "unknown"];
        let test = match self.expect_any(if words == Words::All { &tests } else { &tests[..1] })? {
            "null" => return Ok(Expr::IsNull { operand, negated }),
            "distinct from" => Expr::Distinct(operand, Box::new(self.above(Level::Is, words)?)),
            truth => Expr::Is(operand, truth.parse().ok()),
        };
        Ok(negated_if(negated, test))
    }

    fn membership(&mut self, left: Expr) -> Result<Expr> {
        let negated = self.eat("not");
        let test = match self.expect_any(&["between", "in", "like", "ilike", "similar to"])? {
            "between" => {
                self.refuse("symmetric", "BETWEEN SYMMETRIC")?;
                self.eat("asymmetric");
                let low = Box::new(self.restricted_expr()?);
                self.expect("and")?;
                let high = Box::new(self.above(Level::Membership, Words::All)?);
                Expr::Between { operand: Box::new(left), low, high }
            }
            "in" => match self.subquery()?.map(Candidates::Query) {
                Some(right) => {
                    Expr::Quantified { left: Box::new(left), symbol: "=".into(), all: false, right }
                }
                None => Expr::In(Box::new(left), self.bracketed_list(Self::expr)?),
            },
            "like" => return self.pattern(left, negated, "~~"),
            "ilike" => return self.pattern(left, negated, "~~*"),
            _ => return self.pattern(left, negated, "~"),
        };
        Ok(negated_if(negated, test))
    }

    fn pattern(&mut self, text: Expr, negated: bool, symbol: &str) -> Result<Expr> {
        let (similar, symbol) = (symbol == "~", if negated { format!("!{symbol}") } else { symbol.into() });
        if !similar && self.sees_quantifier() {
            return self.quantified(text, symbol);
        }
        let operand = |parser: &mut Self| parser.above(Level::Membership, Words::All);
        let pattern = match (operand(self)?, self.after("escape", operand)?) {
            (pattern, None) if !similar => pattern,
            (pattern, escape) => {
                let function = if similar { "similar_to_escape" } else { "like_escape" };
                call(function, Span::default(), [pattern].into_iter().chain(escape))
            }
        };
        Ok(operator(Some(text), symbol, pattern))
    }
}
