//! Builds typed expressions by PostgreSQL's rules: it picks overloads, inserts casts, and gives each quoted
//! literal and parameter the type that its use calls for.

use lg_types::{Error, Result, SqlState, error};

use crate::cast::{self, rank};
use crate::{
    Arithmetic, Coercion, Comparison, Context, DateOrder, Expr, Interval, Kind, Type, Value, function,
    missing, numeric,
};

/// The protocol counts parameters in 16 bits.
const MAX_PARAMS: usize = u16::MAX as usize;

/// The types of one statement's parameters, as declared or inferred so far. It builds that statement's
/// expressions, since using a parameter is what types it.
#[derive(Clone, Debug, Default)]
pub struct Typer {
    /// [`Type::Unknown`] until known.
    pub params: Vec<Type>,
    /// If it is asked to note them: where each quoted literal starts, and the type that its use gave it.
    pub literals: Option<Vec<(usize, Type)>>,
    /// It is within a definition of 0.1.0 or 0.2.0: see [`Typer::narrow`].
    pub as_before: bool,
    /// Whether that has made a difference.
    pub has_narrowed: bool,
    /// Quoted dates and times that the default session cannot read, wherever they stood.
    pub doubtful: Vec<Expr>,
    /// A call has become a constant that holds only for now, as the database's name does.
    pub has_passing_constant: bool,
    /// The database's.
    pub letters: crate::Letters,
    /// Those of the parameters, where they are a function's variables.
    pub collations: Vec<Option<crate::Collation>>,
    /// A stored call would compute something else if it heeded its arguments' collation, which none did in 0.6.0.
    pub has_lost_collation: bool,
}

impl Expr {
    /// A number as SQL writes it: the narrowest of integer, bigint and numeric that holds it.
    pub fn number(text: &str) -> Result<Expr> {
        match crate::text::parse_integer(text).and_then(|n| i64::try_from(n).ok()) {
            Some(n) => Ok(Expr::constant(n, if i32::try_from(n).is_ok() { Type::Int4 } else { Type::Int8 })),
            None => Ok(Expr::constant(numeric::parse(text)?, Type::Numeric(None)).tightened()),
        }
    }

    /// `AND` or `OR` of one or more conditions.
    pub fn joined(kind: Kind, mut conditions: Vec<Expr>) -> Expr {
        if conditions.len() == 1 {
            conditions.swap_remove(0)
        } else {
            Expr::new(kind, Type::Bool, conditions)
        }
    }

    pub fn negated_if(self, negate: bool) -> Expr {
        if negate { Expr::new(Kind::Not, Type::Bool, vec![self]) } else { self }
    }

    /// `ROW(..)`. Its fields may be untyped yet.
    pub fn row(fields: Vec<Expr>) -> Expr {
        Expr::new(Kind::List, Type::Record(fields.iter().map(|field| field.ty.clone()).collect()), fields)
    }

    pub fn is_row(&self) -> bool {
        matches!((&self.kind, &self.ty), (Kind::List, Type::Record(_)))
    }

    /// What to sort by, to put its values in order.
    pub fn sortable(self) -> Result<Expr> {
        match &self.ty {
            Type::Jsonb => Typer::default().resolved("jsonb_order", vec![self]),
            ty if ty.holds(&Type::Jsonb) => Err(unordered(ty)),
            _ => Ok(self),
        }
    }

    /// The inverse of [`Expr::sortable`].
    pub fn sorted_value(&self) -> &Expr {
        if matches!(self.kind, Kind::Call(own) if own.name() == "jsonb_order") { &self.args[0] } else { self }
    }

    /// `(record).name`
    pub fn field(self, name: &str) -> Result<Expr> {
        let Type::Record(fields) = &self.ty else {
            return Err(error!(
                WRONG_OBJECT_TYPE,
                "column notation .{name} applied to type {}, which is not a composite type", self.ty
            ));
        };
        let missing = || error!(UNDEFINED_COLUMN, "could not identify column \"{name}\" in record data type");
        let at = fields.names().position(|own| own == name).ok_or_else(missing)?;
        let (ty, args) = (fields[at].clone(), vec![self, Expr::constant(at as i64, Type::Int4)]);
        Ok(Expr { ty, ..Typer::default().resolved("record_field", args)? })
    }

    /// A quoted date or time that only a session's zone, order or clock can give a value.
    pub fn is_unread_literal(&self) -> bool {
        matches!(
            (&self.kind, &self.args[..]),
            (Kind::Cast(_), [Expr { kind: Kind::Const(_), ty: Type::Unknown, .. }])
        )
    }

    /// Gives a numeric constant its own precision and scale.
    fn tightened(mut self) -> Expr {
        if let Kind::Const(Value::Numeric(number)) = &self.kind {
            self.ty = numeric::type_of(number);
        }
        self
    }
}

impl Typer {
    pub fn noting_literals() -> Typer {
        Typer { literals: Some(Vec::new()), ..Typer::default() }
    }

    /// If literals are noted, has an untyped one carry its `place` as an argument until it gets a type.
    pub fn place_literal(&self, mut literal: Expr, place: usize) -> Expr {
        if self.literals.is_some() && literal.ty == Type::Unknown {
            literal.args.push(Expr::constant(place as i64, Type::Int8));
        }
        literal
    }

    fn note_literal(&mut self, expr: &mut Expr, ty: &Type) {
        if let (Some(literals), Kind::Const(_)) = (&mut self.literals, &expr.kind)
            && let Some(Expr { kind: Kind::Const(Value::Int(place)), .. }) = expr.args.pop()
        {
            literals.push((place as usize, ty.clone()));
        }
    }

    /// Gives a value the type that it had in 0.1.0 and 0.2.0.
    pub fn narrow(&mut self, expr: Expr) -> Result<Expr> {
        if !self.as_before || expr.ty.as_before() == expr.ty {
            return Ok(expr);
        }
        // Only trailing spaces could tell the two apart.
        self.has_narrowed |=
            !matches!(&expr.kind, Kind::Const(value) if expr.ty.holds(&Type::Padded) && !has_spaces(value));
        let to = expr.ty.as_before();
        self.coerce(expr, &to, Coercion::Assignment)
    }

    /// Nor did they look for an abbreviation in the session's zone. `text` is a zone's name, or a time.
    pub fn pin_zones(&mut self, text: &mut Expr) -> Result<()> {
        match &mut text.kind {
            _ if !self.as_before => {}
            Kind::Const(Value::Text(written)) => {
                let pinned = crate::Zone::pinned(written);
                self.has_narrowed |= pinned != *written;
                *written = pinned;
            }
            _ if text.ty.is_string() && self.keeps_old_rule() => {
                *text = self.resolved("pinned_zones", vec![text.clone()])?
            }
            _ => {}
        }
        Ok(())
    }

    /// Call where 0.1.0 or 0.2.0 would have done otherwise. Says whether to do as they did.
    pub fn keeps_old_rule(&mut self) -> bool {
        self.has_narrowed |= self.as_before;
        self.as_before
    }

    /// `$1` is 0.
    pub fn param(&mut self, index: usize) -> Result<Expr> {
        if index >= MAX_PARAMS {
            return Err(Error::new(
                SqlState(*b"42P02"),
                format!("there is no parameter ${}", index.wrapping_add(1)),
            ));
        }
        self.params.resize(self.params.len().max(index + 1), Type::Unknown);
        let collation = self.collations.get(index).copied().flatten().map(crate::Derived::Implicit);
        Ok(Expr::new(Kind::Param(index), self.params[index].clone(), Vec::new())
            .collated(collation.unwrap_or_default()))
    }

    /// The parameters' types once the statement is bound. One that no use has typed is text.
    pub fn finish(self) -> Vec<Type> {
        self.params.into_iter().map(|ty| if ty == Type::Unknown { Type::Text } else { ty }).collect()
    }

    /// Converts to `to`, with its length or scale, or fails if `how` does not allow that.
    pub fn coerce(&mut self, expr: Expr, to: &Type, how: Coercion) -> Result<Expr> {
        let collation = expr.collation;
        Ok(self.convert(expr, to, how)?.collated(collation))
    }

    fn convert(&mut self, mut expr: Expr, to: &Type, how: Coercion) -> Result<Expr> {
        if let (Kind::Param(index), Type::Unknown) = (&expr.kind, &expr.ty) {
            let known = self
                .params
                .get_mut(*index)
                .ok_or_else(|| Error::internal("a parameter was never declared"))?;
            if *known == Type::Unknown {
                *known = if to.holds(&Type::Padded) { to.clone() } else { to.base() };
            } else if !are_read_alike(known, to) {
                let detail = format!("{known} versus {}", to.base());
                let message = format!("inconsistent types deduced for parameter ${}", index + 1);
                return Err(Error::new(SqlState(*b"42P08"), message).with_detail(detail));
            }
            expr.ty = known.clone();
        }
        if expr.ty == *to {
            return Ok(expr);
        }
        self.note_literal(&mut expr, to);
        if !how.allows(&expr.ty, to) {
            return Err(missing::cast(&expr.ty, to));
        } else if expr.ty.is_string() && to.holds(&Type::TimestampTz) {
            self.pin_zones(&mut expr)?;
        }
        let item_types: Option<Box<dyn Iterator<Item = &Type>>> = match (&expr.kind, to) {
            (Kind::List, Type::Array(element)) => Some(Box::new(std::iter::repeat(&**element))),
            (Kind::List, Type::Record(fields)) => Some(Box::new(fields.iter())),
            _ => None,
        };
        if let Some(types) = item_types {
            let items = expr.args.into_iter().zip(types).map(|(item, ty)| self.coerce(item, ty, how));
            return Ok(Expr::new(Kind::List, to.clone(), items.collect::<Result<_>>()?));
        }
        if let Kind::Const(value) = &expr.kind {
            let convert =
                |order| value.clone().cast(&expr.ty, to, how, &Context { order, ..Context::default() });
            let converted = convert(DateOrder::default());
            let is_dated = matches!(
                to.element().unwrap_or(to),
                Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz
            );
            let is_doubtful = converted.is_err();
            let differs = |order: &DateOrder| convert(*order).ok().as_ref() != converted.as_ref().ok();
            match converted {
                _ if is_dated && DateOrder::ALL[1..].iter().any(differs) => {}
                Ok(converted) if !cast::needs_context(value, &expr.ty, to) => {
                    return Ok(Expr::constant(converted, to.clone()));
                }
                Err(_)
                    if let Some(sum) = with_repeated_units(value, to)
                        && self.keeps_old_rule() =>
                {
                    return Ok(Expr::constant(sum, to.clone()));
                }
                // A bad literal is an error even where it is never evaluated; a failing cast is not.
                Err(error) if expr.ty == Type::Unknown && !is_dated => return Err(error),
                _ => {}
            }
            if expr.ty == Type::Unknown {
                let unread = Expr::new(Kind::Cast(how), to.clone(), vec![expr]);
                self.doubtful.extend(is_doubtful.then(|| unread.clone()));
                return Ok(unread);
            }
        }
        if expr.ty.is_string() && *to == Type::Interval && self.keeps_old_rule() {
            let text = self.coerce(expr, &Type::Text, how)?;
            return self.resolved("interval_with_repeats", vec![text]);
        }
        Ok(Expr::new(Kind::Cast(how), to.clone(), vec![self.settle(expr)?]))
    }

    /// Converts for storing in a column.
    pub fn assign(&mut self, expr: Expr, column: &str, to: &Type) -> Result<Expr> {
        if !Coercion::Assignment.allows(&expr.ty, to) {
            let (to, from) = (to.base(), expr.ty.base());
            return Err(error!(
                DATATYPE_MISMATCH,
                "column \"{column}\" is of type {to} but expression is of type {from}"
            ));
        }
        self.coerce(expr, to, Coercion::Assignment)
    }

    /// Applies a time's precision, which is the one modifier that a [`Type`] does not keep.
    pub fn round_time(&mut self, expr: Expr, precision: Option<u8>) -> Result<Expr> {
        match precision {
            Some(digits @ ..6) => {
                self.call("round_time", vec![expr, Expr::constant(i64::from(digits), Type::Int4)])
            }
            _ => Ok(expr),
        }
    }

    /// Requires a boolean, for `clause` (`WHERE`, `AND`).
    pub fn condition(&mut self, expr: Expr, clause: &str) -> Result<Expr> {
        match &expr.ty {
            Type::Bool | Type::Unknown => self.coerce(expr, &Type::Bool, Coercion::Implicit),
            ty => Err(error!(
                DATATYPE_MISMATCH,
                "argument of {clause} must be type boolean, not type {}",
                ty.base()
            )),
        }
    }

    /// Makes text of what is still untyped, as a select list does.
    pub fn settle(&mut self, mut expr: Expr) -> Result<Expr> {
        self.note_literal(&mut expr, &Type::Text);
        match (&expr.kind, &expr.ty) {
            (&Kind::Param(index), Type::Unknown) if self.params.get(index) != Some(&Type::Unknown) => {
                Ok(self.param(index)?.collated(expr.collation))
            }
            (Kind::Const(value), Type::Unknown) => {
                Ok(Expr::constant(value.clone(), Type::Text).collated(expr.collation))
            }
            (Kind::Param(_), Type::Unknown) => self.coerce(expr, &Type::Text, Coercion::Implicit),
            _ if expr.is_row() => {
                expr.args.into_iter().map(|field| self.settle(field)).collect::<Result<_>>().map(Expr::row)
            }
            _ => Ok(expr),
        }
    }

    /// Converts all to their [`common_type`].
    pub fn unify(&mut self, exprs: Vec<Expr>, construct: &str) -> Result<(Vec<Expr>, Type)> {
        let typed =
            exprs.iter().filter(|expr| expr.kind != Kind::Const(Value::Null) || expr.ty != Type::Unknown);
        let ty = common_type(typed.map(|expr| &expr.ty), construct)?;
        let exprs = exprs.into_iter().map(|expr| self.coerce(expr, &ty, Coercion::Implicit));
        Ok((exprs.collect::<Result<_>>()?, ty))
    }

    /// A function (`lower`) or an operator (`+`, `=`, `||`, `~~`; prefix `-` has one argument).
    pub fn call(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        if args.iter().any(|arg| arg.ty.lacks_field_names()) && name.contains("json") {
            return Err(Error::unsupported("JSON of rows whose fields have different names")
                .with_detail("Make JSON of each before they meet."));
        }
        let args = match <[Expr; 2]>::try_from(args) {
            Ok([left, right]) => match (Comparison::from_symbol(name), Arithmetic::from_symbol(name)) {
                (Some(op), _) => return self.compare(op, left, right),
                (_, Some(op)) if are_numbers(&left.ty, &right.ty) => return self.arithmetic(op, left, right),
                _ if name == "nullif" => return self.null_if(left, right),
                _ => vec![left, right],
            },
            Err(args) => args,
        };
        if matches!(name, "greatest" | "least") {
            let (args, ty) = self.unify(args, &name.to_uppercase())?;
            return if ty.is_ordered() { self.resolved(name, args) } else { Err(unordered(&ty)) };
        }
        match name.strip_prefix('!') {
            Some(positive) if positive.starts_with('~') => {
                Ok(self.resolved(positive, args)?.negated_if(true))
            }
            _ => self.resolved(name, args),
        }
    }

    fn resolved(&mut self, name: &str, args: Vec<Expr>) -> Result<Expr> {
        let found = function::resolve(name, &args.iter().map(|arg| &arg.ty).collect::<Vec<_>>())?;
        let sees_padding = matches!(name, "~~" | "~~*" | "~" | "~*" | "octet_length");
        let args = args.into_iter().zip(&found.params).enumerate().map(|(at, (arg, ty))| match arg.ty {
            Type::Padded if sees_padding && at == 0 => Ok(arg),
            _ => self.operand(arg, ty),
        });
        let args: Vec<Expr> = args.collect::<Result<_>>()?;
        let ty = if found.result == Type::Numeric(None) { numeric_result(name, &args) } else { found.result };
        let function = match found.function.in_unicode() {
            Some(twin) if crate::Derived::among(&args).letters(self.letters)? == crate::Letters::Unicode => {
                twin
            }
            _ => found.function,
        };
        Ok(Expr::new(Kind::Call(function), ty, args))
    }

    /// Converts an operand to the type that was chosen for it, unless it is already held as `to` is. A number keeps its known scale.
    fn operand(&mut self, expr: Expr, to: &Type) -> Result<Expr> {
        match (&expr.ty, to) {
            (Type::Numeric(_), Type::Numeric(None)) => Ok(expr.tightened()),
            (Type::Char(_), Type::Char(None)) => Ok(expr),
            // So that a key is still found under `::bpchar`.
            (Type::Padded, Type::Char(None))
                if let (Kind::Cast(_), [inner @ Expr { ty: Type::Char(_), .. }]) =
                    (&expr.kind, &expr.args[..]) =>
            {
                Ok(inner.clone())
            }
            (from, Type::Text) if from.is_string() && *from != Type::Padded => Ok(expr),
            (from, Type::Numeric(None)) => {
                let exact = numeric::shape(from)
                    .map_or(Type::Numeric(None), |(whole, _)| numeric::exact_type(whole, 0));
                Ok(self.coerce(expr, &exact, Coercion::Implicit)?.tightened())
            }
            _ => self.coerce(expr, to, Coercion::Assignment).and_then(|expr| self.settle(expr)),
        }
    }

    fn arithmetic(&mut self, op: Arithmetic, left: Expr, right: Expr) -> Result<Expr> {
        let (a, b) = operand_types(op.symbol(), &left.ty, &right.ty)?;
        if op == Arithmetic::Modulo && matches!(a, Type::Float4 | Type::Float8) {
            return Err(missing::operator("%", &[&left.ty, &right.ty]));
        }
        let (left, right) = (self.operand(left, &a)?, self.operand(right, &b)?);
        let ty = match a {
            Type::Numeric(_) => op.numeric_type(&left.ty, &right.ty),
            _ => std::cmp::max_by_key(a, b, rank),
        };
        Ok(Expr::new(Kind::Arithmetic(op), ty, vec![left, right]))
    }

    /// A parameter may have got its type since it was bound, as from the other half of a `BETWEEN`.
    fn refreshed(&mut self, expr: Expr) -> Result<Expr> {
        match (&expr.kind, &expr.ty) {
            (&Kind::Param(index), Type::Unknown) => self.param(index),
            _ => Ok(expr),
        }
    }

    fn comparable(&mut self, op: Comparison, left: Expr, right: Expr) -> Result<Vec<Expr>> {
        let (left, right) = (self.refreshed(left)?, self.refreshed(right)?);
        let (a, b) = compared_types(op.symbol(), &left, &right, &right.ty)?;
        let operands = vec![self.operand(left, &a)?, self.operand(right, &b)?];
        self.compared(op, operands)
    }

    /// `jsonb` is held as text, which has not its order, and has its equality only in one spelling.
    pub fn compared(&mut self, op: Comparison, mut operands: Vec<Expr>) -> Result<Vec<Expr>> {
        operands.iter_mut().for_each(widen_without_overflow);
        match op {
            _ if !operands[0].ty.holds(&Type::Jsonb) => Ok(operands),
            Comparison::Eq | Comparison::Ne => {
                operands.into_iter().map(|operand| self.resolved("comparable", vec![operand])).collect()
            }
            _ if operands.iter().all(|operand| operand.ty == Type::Jsonb) => {
                operands.into_iter().map(Expr::sortable).collect()
            }
            _ => Err(unordered(&operands[0].ty)),
        }
    }

    pub fn compare(&mut self, op: Comparison, left: Expr, right: Expr) -> Result<Expr> {
        if left.is_row() && right.is_row() {
            return self.compare_rows(op, left.args, right.args);
        }
        self.compare_values(op, left, right)
    }

    /// In a row that is compared as a value, NULL equals NULL.
    fn compare_values(&mut self, op: Comparison, left: Expr, right: Expr) -> Result<Expr> {
        let args = self.comparable(op, left, right)?;
        Ok(Expr::new(Kind::Compare(op), Type::Bool, args))
    }

    /// `(a, b) < (x, y)` is `a <= x AND (a < x OR b < y)`, whose first part a key range can use.
    fn compare_rows(&mut self, op: Comparison, left: Vec<Expr>, right: Vec<Expr>) -> Result<Expr> {
        const MAX_FIELDS: usize = 32;
        if left.len() != right.len() {
            return Err(error!(SYNTAX_ERROR, "unequal number of entries in row expressions"));
        } else if left.is_empty() {
            return Err(Error::unsupported("comparing rows of no fields"));
        }
        let mut pairs = left.into_iter().zip(right);
        let (weak, strict) = match op {
            Comparison::Eq | Comparison::Ne => {
                let parts = pairs.map(|(a, b)| self.compare_values(op, a, b)).collect::<Result<_>>()?;
                return Ok(Expr::joined(if op == Comparison::Eq { Kind::And } else { Kind::Or }, parts));
            }
            _ if pairs.len() > MAX_FIELDS => {
                return Err(error!(
                    STATEMENT_TOO_COMPLEX,
                    "cannot order rows of more than {MAX_FIELDS} fields"
                ));
            }
            Comparison::Lt | Comparison::Le => (Comparison::Le, Comparison::Lt),
            Comparison::Gt | Comparison::Ge => (Comparison::Ge, Comparison::Gt),
        };
        let (a, b) = pairs.next_back().ok_or_else(|| Error::internal("an empty row"))?;
        let mut rest = self.compare_values(op, a, b)?;
        for (a, b) in pairs.rev() {
            let bound = self.compare_values(weak, a.copy()?, b.copy()?)?;
            // A NULL here decides the comparison, whatever the later fields say.
            let tied = Expr::joined(
                Kind::And,
                vec![self.compare_values(Comparison::Eq, a.copy()?, b.copy()?)?, rest],
            );
            rest = Expr::joined(
                Kind::And,
                vec![bound, Expr::joined(Kind::Or, vec![self.compare_values(strict, a, b)?, tied])],
            );
        }
        Ok(rest)
    }

    /// `IS DISTINCT FROM`
    pub fn distinct(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        let pairs = match left.is_row()
            && right.is_row()
            && !left.args.is_empty()
            && left.args.len() == right.args.len()
        {
            true => left.args.into_iter().zip(right.args).collect(),
            false => vec![(left, right)],
        };
        let test = |(a, b)| Ok(Expr::new(Kind::Distinct, Type::Bool, self.comparable(Comparison::Eq, a, b)?));
        Ok(Expr::joined(Kind::Or, pairs.into_iter().map(test).collect::<Result<_>>()?))
    }

    /// The result has the type that the first argument is compared as.
    fn null_if(&mut self, left: Expr, right: Expr) -> Result<Expr> {
        let (a, b) = compared_types("=", &left, &right, &right.ty)?;
        let left = match (&left.ty, &a) {
            // Trailing spaces do not count in the comparison, but stay in the result.
            (Type::Varchar(_) | Type::Unknown, Type::Char(_)) => {
                self.coerce(left, &Type::Padded, Coercion::Assignment)?
            }
            _ => left,
        };
        // PostgreSQL compares these with wider types as they are, and a cast there and back could change them.
        if matches!(left.ty, Type::Float4 | Type::Date | Type::Timestamp) && left.ty != a
            || left.ty.holds(&Type::Padded) && a != Type::Text
        {
            let right = self.coerce(right, &b, Coercion::Assignment)?;
            return Ok(Expr::new(Kind::NullIf, left.ty.clone(), vec![left, right]));
        }
        let shared = std::cmp::max_by_key(&a, &b, |ty| rank(ty));
        let left = self.operand(left, &a)?;
        let ty = if a == Type::Text && left.ty != Type::Name { Type::Text } else { left.ty.clone() };
        let args = [left, right].into_iter().map(|arg| self.coerce(arg, shared, Coercion::Assignment));
        let args = args.collect::<Result<_>>()?;
        let call = self.resolved("nullif", args)?;
        self.coerce(call, &ty, Coercion::Assignment)
    }

    /// `left op ANY (array)`, or `ALL`.
    pub fn quantified(&mut self, op: Comparison, any: bool, left: Expr, array: Expr) -> Result<Expr> {
        let element = match (&array.ty, array.ty.element()) {
            (_, Some(element)) | (element @ Type::Unknown, _) => element,
            _ => {
                return Err(Error::new(
                    SqlState(*b"42809"),
                    "op ANY/ALL (array) requires array on right side",
                ));
            }
        };
        let (a, b) = compared_types(op.symbol(), &left, &array, element)?;
        let operands = vec![self.operand(left, &a)?, self.coerce(array, &b.array(), Coercion::Assignment)?];
        Ok(Expr::new(Kind::Quantified { op, any }, Type::Bool, self.compared(op, operands)?))
    }

    /// `left IN (items)`. The `foreign` columns count as constants.
    pub fn in_list(&mut self, left: Expr, items: Vec<Expr>, foreign: &[usize]) -> Result<Expr> {
        // An item that reads a column has no say in the type of the others, unless that makes no difference.
        let reads_column = |item: &Expr| {
            item.any(&mut |part| matches!(part.kind, Kind::Column(id) if !foreign.contains(&id)))
        };
        let is_alike = |item: &Expr| item.ty == Type::Unknown || are_read_alike(&left.ty, &item.ty);
        if items.len() == 1 || items.iter().all(is_alike) || !items.iter().any(reads_column) {
            return self.in_one_list(left, items);
        }
        let (apart, together): (Vec<_>, Vec<_>) = items.into_iter().partition(reads_column);
        let lists = [together]
            .into_iter()
            .filter(|list| !list.is_empty())
            .chain(apart.into_iter().map(|item| vec![item]));
        Ok(Expr::joined(
            Kind::Or,
            lists.map(|list| self.in_one_list(left.copy()?, list)).collect::<Result<_>>()?,
        ))
    }

    fn in_one_list(&mut self, left: Expr, items: Vec<Expr>) -> Result<Expr> {
        match common_type([&left].into_iter().chain(&items).map(|expr| &expr.ty), "IN").map(|ty| ty.base()) {
            Ok(ty)
                if items.len() > 1
                    && (ty.is_ordered() || ty == Type::Jsonb)
                    && !matches!(ty, Type::Record(_) | Type::Array(_)) =>
            {
                let items = items.into_iter().map(|item| self.coerce(item, &ty, Coercion::Implicit));
                let list = Expr::new(Kind::List, ty.clone().array(), items.collect::<Result<_>>()?);
                self.quantified(Comparison::Eq, true, left, list)
            }
            _ => {
                let tests = items.into_iter().map(|item| self.compare(Comparison::Eq, left.copy()?, item));
                Ok(Expr::joined(Kind::Or, tests.collect::<Result<_>>()?))
            }
        }
    }

    /// `ARRAY[items]`
    pub fn array(&mut self, items: Vec<Expr>) -> Result<Expr> {
        match self.unify(items, "ARRAY")? {
            (_, Type::Array(_)) => Err(Error::unsupported("a multidimensional array")),
            (items, element) => Ok(Expr::new(Kind::List, element.array(), items)),
        }
    }
}

fn with_repeated_units(value: &Value, to: &Type) -> Option<Value> {
    match (value, to) {
        (Value::Null, _) => Some(Value::Null),
        (Value::Text(text), Type::Interval) => Interval::with_repeated_units(text).ok().map(Value::from),
        (Value::Text(text), _) if to.element() == Some(&Type::Interval) => {
            with_repeated_units(&Value::parse(text, &Type::Text.array(), &Context::default()).ok()?, to)
        }
        (Value::Array(items), _) => items
            .iter()
            .map(|item| with_repeated_units(item, to.element()?))
            .collect::<Option<_>>()
            .map(Value::Array),
        _ => None,
    }
}

fn has_spaces(value: &Value) -> bool {
    value.as_str().is_some_and(|text| text.ends_with(' '))
        || value.as_array().is_some_and(|items| items.iter().any(has_spaces))
}

/// A date compares with a timestamp even if it cannot become one.
fn widen_without_overflow(operand: &mut Expr) {
    match (&operand.kind, &mut operand.args[..]) {
        (Kind::List, items) => items.iter_mut().for_each(widen_without_overflow),
        (Kind::Cast(Coercion::Assignment), [time])
            if time.ty.holds(&Type::Date) || time.ty.holds(&Type::Timestamp) =>
        {
            operand.kind = Kind::Cast(Coercion::Comparison)
        }
        _ => {}
    }
}

/// The error for sorting by a type that has no order here.
fn unordered(ty: &Type) -> Error {
    match ty.holds(&Type::Jsonb) {
        true => Error::unsupported("ordering jsonb values"),
        false => error!(UNDEFINED_FUNCTION, "could not identify an ordering operator for type {ty}"),
    }
}

/// A text that is read as the one and cast to the other gives what reading it as the other would.
fn are_read_alike(a: &Type, b: &Type) -> bool {
    let are = |test: fn(&Type) -> bool| test(a) && test(b);
    a.base() == b.base() || are(Type::is_integer) || are(|ty| matches!(ty, Type::Text | Type::Varchar(_)))
}

fn are_numbers(a: &Type, b: &Type) -> bool {
    (a.is_number() || b.is_number()) && [a, b].iter().all(|ty| ty.is_number() || **ty == Type::Unknown)
}

/// As [`operand_types`]. `item` is the type of `right`, or of its items.
///
/// What is compared with a `cidr` is an `inet`. A literal that spells a network has the same value as either, and
/// stays a `cidr` for the sake of views of 0.4.0, which may abbreviate it.
fn compared_types(symbol: &str, left: &Expr, right: &Expr, item: &Type) -> Result<(Type, Type)> {
    let spells_networks = |value: &Expr| {
        let reads_as = |text, ty| Value::parse(text, &ty, &Context::default()).is_ok();
        matches!(&value.kind, Kind::Const(own) if own.as_str().is_none_or(|text| reads_as(text, Type::Cidr) || reads_as(text, Type::Cidr.array())))
    };
    match (&left.ty, item) {
        (Type::Cidr, Type::Unknown) if !spells_networks(right) => Ok((Type::Inet, Type::Inet)),
        (Type::Unknown, Type::Cidr) if !spells_networks(left) => Ok((Type::Inet, Type::Inet)),
        (left, item) => operand_types(symbol, left, item),
    }
}

/// The types that the operands of a comparison, or of arithmetic on numbers, take.
fn operand_types(symbol: &str, left: &Type, right: &Type) -> Result<(Type, Type)> {
    use Type::*;
    let missing = || missing::operator(symbol, &[left, right]);
    let both = match (left.base(), right.base()) {
        (a, b) if a.is_integer() && b.is_integer() => return Ok((a, b)),
        (Json | Void, _) | (_, Json | Void) => return Err(missing()),
        (Regtype, Unknown) | (Unknown, Regtype) => Text,
        (Reference | Regtype, other) | (other, Reference | Regtype) if !other.is_string() => {
            return operand_types(symbol, &Oid, &other).map(|(ty, _)| (ty.clone(), ty));
        }
        (Unknown, Unknown | Varchar(_)) | (Varchar(_), Unknown) => Text,
        (Unknown, known) | (known, Unknown) if !matches!(known, Record(_)) => known,
        (Float4, Float4) => Float4,
        (Float4, other) | (other, Float4) if other.is_number() => Float8,
        (Char(_), Char(_) | Varchar(_)) | (Varchar(_), Char(_)) => Char(None),
        (a, b) if [&a, &b].iter().all(|ty| ty.is_string() || **ty == Byte) => Text,
        (Oid, other) | (other, Oid) if other.is_integer() => Int8,
        (Time, Interval) | (Interval, Time) => Interval,
        (a, b) => common_type([&a, &b], symbol).map_err(|_| missing())?,
    };
    Ok((both.clone(), both))
}

/// A numeric function's type, exact where its arguments fix the scale.
fn numeric_result(name: &str, args: &[Expr]) -> Type {
    let constant = |index: usize| match args.get(index).map(|arg| &arg.kind) {
        Some(Kind::Const(value)) => value,
        _ => &Value::Null,
    };
    let shape = args.first().and_then(|arg| numeric::shape(&arg.ty));
    match (name, shape, if args.len() == 1 { Some(0) } else { constant(1).as_int() }) {
        ("+" | "-" | "abs", ..) => args[0].ty.clone(),
        ("round" | "trunc" | "floor" | "ceil" | "ceiling", Some((whole, _)), Some(places @ 0..)) => {
            numeric::exact_type(whole + 1, places)
        }
        ("extract", ..) => match constant(0).as_str() {
            Some("year" | "quarter" | "month" | "week" | "day" | "hour" | "minute" | "dow" | "doy") => {
                numeric::exact_type(10, 0)
            }
            _ => Type::Numeric(None),
        },
        _ => Type::Numeric(None),
    }
}

/// The type that the branches of `construct` (`UNION`, `VALUES`, `CASE`) share.
pub fn common_type<'a>(types: impl IntoIterator<Item = &'a Type>, construct: &str) -> Result<Type> {
    let types: Vec<&Type> = types.into_iter().collect();
    let mut known = types.iter().copied().filter(|ty| **ty != Type::Unknown);
    let Some(mut common) = known.next() else { return Ok(Type::Text) };
    for ty in known {
        match (Coercion::Implicit.allows(common, ty), Coercion::Implicit.allows(ty, common)) {
            (true, false) => common = ty,
            (_, true) => {}
            _ => {
                let (common, ty) = (common.base(), ty.base());
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "{construct} types {common} and {ty} cannot be matched"
                ));
            }
        }
    }
    Ok(match common {
        Type::Record(fields) => {
            let all =
                types.iter().filter_map(|ty| if let Type::Record(fields) = ty { Some(fields) } else { None });
            let field =
                |index| common_type(Vec::from_iter(all.clone().filter_map(|own| own.get(index))), construct);
            Type::Record(
                fields.retyped((0..fields.len()).map(field).collect::<Result<_>>()?).shared_with(all),
            )
        }
        _ if types.iter().all(|ty| *ty == common) => common.clone(),
        Type::Numeric(_) => {
            let mut shapes = types.iter().map(|ty| numeric::shape(ty));
            let widest = shapes.next().flatten().and_then(|first| {
                shapes.try_fold(first, |a, b| b.filter(|b| b.1 == a.1).map(|b| (a.0.max(b.0), a.1)))
            });
            widest.map_or(Type::Numeric(None), |(whole, scale)| numeric::exact_type(whole, scale))
        }
        _ => common.unlimited(),
    })
}
