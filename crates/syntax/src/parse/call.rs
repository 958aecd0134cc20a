//! Calls of functions, of those with a syntax of their own, and windows.

use lg_types::{Result, error};

use super::{Parser, unsupported};
use crate::ast::{
    Argument, Call, Expr, Frame, FrameBound, FrameUnits, Literal, Name, Over, Span, TypeName, Window,
};
use crate::keyword::{Class, class};
use crate::lexer::Kind;

/// Times are kept in microseconds.
const TIME_PRECISION: i32 = 6;

pub(super) fn call(name: &str, span: Span, args: impl IntoIterator<Item = Expr>) -> Expr {
    Expr::Call(Box::new(Call::new(Name { span, ..Name::new(name) }, args)))
}

impl Parser<'_> {
    /// The brackets after a function's name.
    pub(super) fn call(&mut self, name: Name) -> Result<Box<Call>> {
        let mut call = Box::new(Call::new(name, []));
        self.expect("(")?;
        call.star = self.eat("*");
        if !call.star && !self.sees(")") {
            call.distinct = self.eat_any(&["all", "distinct"]) == Some("distinct");
            call.args = self.list(Self::argument)?;
            call.order = self.order_by()?;
        }
        self.expect(")").map(|()| call)
    }

    fn argument(&mut self) -> Result<Argument> {
        self.refuse_any("", &["variadic"])?;
        let named = matches!(self.ahead(1).text, "=>" | ":=");
        let name = if named { Some(self.function_name().inspect(|_| _ = self.take())?) } else { None };
        if self.sees_name()
            && matches!([1, 2, 3].map(|at| self.ahead(at).text), [".", "*", ")" | "," | "order"])
        {
            let row = Name { qualifier: vec![self.name()?], ..Name::new("*") };
            return self.expect(". *").map(|()| Argument { name, value: Expr::Column(row) });
        }
        Ok(Argument { name, value: self.expr()? })
    }

    pub(super) fn aggregate_clauses(&mut self, call: &mut Call) -> Result<()> {
        if self.sees("within") {
            if call.distinct || !call.order.is_empty() {
                return Err(self.mistake("cannot use DISTINCT or a second ORDER BY with WITHIN GROUP"));
            }
            self.expect("within group ( order by")?;
            (call.order, call.within_group) = (self.list(Self::sort_by)?, true);
            self.expect(")")?;
        }
        if self.eat("filter") {
            call.filter = Some(self.bracketed(|parser| parser.expect("where").and_then(|()| parser.expr()))?);
        }
        call.over = self.after("over", |parser| match parser.sees("(") {
            true => parser.window().map(Over::Window),
            false => parser.name().map(Over::Named),
        })?;
        Ok(())
    }

    pub(super) fn window(&mut self) -> Result<Window> {
        self.bracketed(|parser| {
            let has_base =
                parser.sees_name() && !matches!(parser.peek(), "partition" | "rows" | "range" | "groups");
            Ok(Window {
                base: if has_base { Some(parser.name()?) } else { None },
                partition: parser.list_after("partition by", Self::expr)?,
                order: parser.order_by()?,
                frame: parser.frame()?,
            })
        })
    }

    fn frame(&mut self) -> Result<Option<Frame>> {
        use FrameBound::*;
        let units = match self.eat_any(&["rows", "range", "groups"]) {
            Some("rows") => FrameUnits::Rows,
            Some("range") => FrameUnits::Range,
            Some(_) => FrameUnits::Groups,
            None => return Ok(None),
        };
        let (between, start) = (self.eat("between"), self.frame_bound()?);
        let end = if between { self.expect("and").and_then(|()| self.frame_bound())? } else { CurrentRow };
        self.refuse_any("a frame with", &["exclude current row", "exclude group", "exclude ties"])?;
        self.eat("exclude no others");
        let flaw = match (&start, &end) {
            (Following(None), _) => "frame start cannot be UNBOUNDED FOLLOWING",
            (_, Preceding(None)) => "frame end cannot be UNBOUNDED PRECEDING",
            (CurrentRow, Preceding(_)) => "frame starting from current row cannot have preceding rows",
            (Following(_), Preceding(_) | CurrentRow) => {
                "frame starting from following row cannot have preceding rows"
            }
            _ => return Ok(Some(Frame { units, start, end })),
        };
        Err(error!(WINDOWING_ERROR, "{flaw}"))
    }

    fn frame_bound(&mut self) -> Result<FrameBound> {
        if self.eat("current row") {
            return Ok(FrameBound::CurrentRow);
        }
        let unbounded = matches!(self.ahead(1).text, "preceding" | "following") && self.eat("unbounded");
        let offset = if unbounded { None } else { Some(self.expr()?) };
        Ok(match self.expect_any(&["preceding", "following"])? {
            "preceding" => FrameBound::Preceding(offset),
            _ => FrameBound::Following(offset),
        })
    }

    /// A function whose name is a keyword, if one comes next.
    pub(super) fn special_call(&mut self) -> Result<Option<Expr>> {
        let (word, bracket) = (self.peek(), self.ahead(1).text == "(");
        let span = Span { start: self.ahead(0).start, end: self.ahead(0).start + word.len() };
        let arguments: fn(&mut Self) -> Result<Vec<Expr>> = match word {
            "current_schema" if bracket || self.is_string(1) => return Ok(None),
            "current_time" | "current_timestamp" | "localtime" | "localtimestamp" if bracket => {
                |parser| match parser.integer()? {
                    TIME_PRECISION.. => Ok(Vec::new()),
                    digits => Ok(vec![Expr::literal(Literal::Number(digits.to_string()))]),
                }
            }
            "current_date" | "current_time" | "current_timestamp" | "localtime" | "localtimestamp"
            | "current_catalog" | "current_schema" | "current_role" | "current_user" | "session_user"
            | "system_user" | "user" => {
                self.take();
                return Ok(Some(call(word, span, [])));
            }
            "collation" => return self.refuse_any("", &["collation for"]).map(|()| None),
            _ if !bracket => return Ok(None),
            "merge_action" if self.eat(word) => {
                return self.expect("( )").map(|()| Some(Expr::Column(Name::merge_action())));
            }
            "cast" if self.eat(word) => return self.bracketed(Self::cast).map(Some),
            "trim" if self.eat(word) => return self.bracketed(|parser| parser.trim(span)).map(Some),
            "coalesce" | "greatest" | "least" | "grouping" => |parser| parser.list(Self::expr),
            "json" => |parser| {
                let value = parser.expr()?;
                parser.refuse_any("JSON() with", &["format", "with", "without"]).map(|()| vec![value])
            },
            "nullif" => |parser| Ok(vec![parser.expr()?, parser.expr_after(",")?]),
            "extract" => |parser| Ok(vec![parser.time_field()?, parser.expr_after("from")?]),
            "position" => Self::position,
            "substring" => Self::substring,
            "overlay" => Self::overlay,
            _ if matches!(word, "normalize" | "treat")
                || class(word) == Class::Column && (word.starts_with("xml") || word.starts_with("json_")) =>
            {
                return unsupported(format_args!("the function {word}"));
            }
            _ => return Ok(None),
        };
        self.take();
        Ok(Some(call(word, span, self.bracketed(arguments)?)))
    }

    fn expr_after(&mut self, phrase: &'static str) -> Result<Expr> {
        self.expect(phrase).and_then(|()| self.expr())
    }

    fn cast(&mut self) -> Result<Expr> {
        let value = Box::new(self.expr()?);
        self.expect("as")?;
        Ok(Expr::Cast(value, Box::new(self.type_name()?)))
    }

    fn time_field(&mut self) -> Result<Expr> {
        match self.kind() {
            Kind::Word | Kind::QuotedName if self.is_name(0, &[]) => {
                Ok(Expr::literal(Literal::String(self.label()?)))
            }
            _ => self.string_literal(),
        }
    }

    fn position(&mut self) -> Result<Vec<Expr>> {
        let sought = self.restricted_expr()?;
        self.expect("in")?;
        Ok(vec![self.restricted_expr()?, sought])
    }

    /// Arguments with commas between them, which `SUBSTRING` and `OVERLAY` also take.
    fn plain_arguments(&mut self) -> Result<Vec<Expr>> {
        let arguments = if self.sees(")") { Vec::new() } else { self.list(Self::argument)? };
        let value =
            |Argument { name, value }| name.map_or(Ok(value), |_| unsupported("a named argument here"));
        arguments.into_iter().map(value).collect()
    }

    fn substring(&mut self) -> Result<Vec<Expr>> {
        let mut args = self.plain_arguments()?;
        if args.len() != 1 {
            return Ok(args);
        } else if let Some(start) = self.after("from", Self::expr)? {
            args.extend([start].into_iter().chain(self.after("for", Self::expr)?));
        } else if let Some(length) = self.after("for", Self::expr)? {
            args.extend(match self.after("from", Self::expr)? {
                Some(start) => [start, length],
                None => [
                    Expr::literal(Literal::Number("1".into())),
                    Expr::Cast(Box::new(length), Box::new(TypeName::new("int4"))),
                ],
            });
        } else if let Some(pattern) = self.after("similar", Self::expr)? {
            args.extend([pattern, self.expr_after("escape")?]);
        }
        Ok(args)
    }

    fn overlay(&mut self) -> Result<Vec<Expr>> {
        let mut args = self.plain_arguments()?;
        if args.len() == 1 && self.eat("placing") {
            args.extend([self.expr()?, self.expr_after("from")?]);
            args.extend(self.after("for", Self::expr)?);
        }
        Ok(args)
    }

    fn trim(&mut self, span: Span) -> Result<Expr> {
        let function = match self.eat_any(&["both", "leading", "trailing"]) {
            Some("leading") => "ltrim",
            Some("trailing") => "rtrim",
            _ => "btrim",
        };
        let (from_first, mut args) = (self.eat("from"), self.list(Self::expr)?);
        if !from_first && args.len() == 1 && self.eat("from") {
            args.splice(..0, self.list(Self::expr)?);
        }
        Ok(call(function, span, args))
    }
}
