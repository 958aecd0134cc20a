//! A one-row statement, in a form that runs at the row's owner.
//!
//! Everything that can fail, `RETURNING` included, is computed before anything is saved.

use lg_types::{Error, Result, SqlState, error};
use serde::{Deserialize, Serialize};

use crate::cost::too_costly;
use crate::{
    Allowance, Arithmetic, Context, Env, Expr, Kind, Layout, Row, RowWriter, SharedPlan, Type, Value,
};

/// An owner logs each answer, and keeps it until the gateway has settled the request.
const MAX_ANSWER_BYTES: usize = 8 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub plan: SharedPlan,
    pub params: Vec<Value>,
    pub context: Context,
    /// The row to insert. Its sender computes it, as it needs the key.
    pub proposed: Option<Row>,
}

/// What every run of a statement shares. Expressions name columns by their position in the layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangePlan {
    /// For messages.
    pub table: String,
    pub action: Action,
    /// Tested on every new row. The plan travels with each request, so leave out those it cannot break.
    pub constraints: Vec<Constraint>,
    /// Over the new row, or the deleted one.
    pub returning: Vec<Expr>,
    /// If it writes, the explicit lease that it acts under ends with that.
    pub releases: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    Insert(Conflict),
    Update(Update),
    Delete {
        filter: Option<Expr>,
    },
    /// An update whose key is only a guess, so it waits for no row that it [misses](Change::misses). Since
    /// [`Action::GUESS_SINCE`]. The columns of any proposed row follow those of the existing one.
    Guess(Update),
}

impl Action {
    pub const GUESS_SINCE: lg_types::release::Version = 6;
}

/// What an insert does if the key has a row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Conflict {
    /// Names the primary key's constraint, and its columns as `a, b`.
    Fail {
        constraint: String,
        columns: String,
    },
    Nothing,
    /// The columns of `excluded` follow those of the existing row.
    Update(Update),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub filter: Option<Expr>,
    /// New values, each of its column's type. None may change the key.
    pub set: Vec<(usize, Expr)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Constraint {
    NotNull { column: usize, name: String },
    Check { name: String, condition: Expr },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub write: Write,
    /// Empty if nothing was written.
    pub returned: Vec<Value>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    Nothing,
    Put(Row),
    Delete,
}

impl Constraint {
    /// Tests the row that `row` supplies.
    pub fn check(&self, table: &str, row: &dyn Env) -> Result<()> {
        let is_broken = match self {
            Constraint::NotNull { column, .. } => row.column(*column)?.is_null(),
            Constraint::Check { condition, .. } => condition.eval(row)? == Value::Bool(false),
        };
        if is_broken { Err(self.violation(table)) } else { Ok(()) }
    }

    #[cold]
    fn violation(&self, table: &str) -> Error {
        match self {
            Constraint::NotNull { name, .. } => error!(
                NOT_NULL_VIOLATION,
                "null value in column \"{name}\" of relation \"{table}\" violates not-null constraint"
            )
            .breaking(table, name),
            Constraint::Check { name, .. } => error!(
                CHECK_VIOLATION,
                "new row for relation \"{table}\" violates check constraint \"{name}\""
            )
            .breaking(table, name),
        }
    }
}

impl Change {
    /// Inserts `row`, or fails if its key has one.
    pub fn insert(row: Row) -> Change {
        let conflict = Conflict::Fail { constraint: "primary key".into(), columns: "key".into() };
        Change { proposed: Some(row), ..Change::new(Action::Insert(conflict), Vec::new()) }
    }

    /// Adds to a bigint column, and returns the sum.
    pub fn add(column: usize, amount: i64) -> Change {
        let old = Expr::column(column, Type::Int8);
        let operands = vec![old.clone(), Expr::constant(amount, Type::Int8)];
        let sum = Expr::new(Kind::Arithmetic(Arithmetic::Add), Type::Int8, operands);
        Change::new(Action::Update(Update { filter: None, set: vec![(column, sum)] }), vec![old])
    }

    /// A statement without parameters or constraints.
    pub fn new(action: Action, returning: Vec<Expr>) -> Change {
        let plan =
            ChangePlan { table: String::new(), action, constraints: Vec::new(), returning, releases: false }
                .into();
        Change { plan, params: Vec::new(), context: Context::default(), proposed: None }
    }

    /// What the statement does, given the key's latest row.
    pub fn run(&self, layout: &Layout, current: Option<&Row>) -> Result<Outcome> {
        self.outcome(layout, current, None)
    }

    /// As `run`, but fails with `TOO_COSTLY` rather than take long or give a large answer. Only the owner can tell,
    /// as that depends on the row.
    pub fn run_at_owner(&self, layout: &Layout, current: Option<&Row>) -> Result<Outcome> {
        match self.outcome(layout, current, Some(&Allowance::default())) {
            Ok(outcome) if !Outcome::is_small(&outcome.returned) => Err(too_costly()),
            Err(error) if !Outcome::is_small_error(&error) => Err(too_costly()),
            result => result,
        }
    }

    /// Whether its key was guessed, and that row does not pass the filter. It may be any row, so no error counts.
    pub fn misses(&self, layout: &Layout, current: Option<&Row>) -> bool {
        let Change { plan, params, context, proposed } = self;
        let (Action::Guess(update), allowance) = (&plan.action, Some(&Allowance::default())) else {
            return false;
        };
        let over = |row| Encoded { layout, row, excluded: proposed.as_ref(), params, context, allowance };
        !current.is_some_and(|row| over(row).passes(&update.filter).unwrap_or(false))
    }

    fn outcome(
        &self,
        layout: &Layout,
        current: Option<&Row>,
        allowance: Option<&Allowance>,
    ) -> Result<Outcome> {
        let Change { plan, params, context, proposed } = self;
        let over = |row| Encoded { layout, row, excluded: proposed.as_ref(), params, context, allowance };
        match (&plan.action, proposed, current) {
            (Action::Insert(_), None, _) => Err(Error::internal("an insert has no row")),
            (Action::Insert(conflict), Some(proposed), _) => {
                plan.check(&over(proposed))?;
                match (conflict, current) {
                    (_, None) => plan.outcome(&over(proposed), Write::Put(proposed.clone())),
                    (Conflict::Fail { constraint, columns }, _) => {
                        Err(over(proposed).duplicate(constraint, columns)?)
                    }
                    (_, Some(old)) => plan.run_on(&over(old)),
                }
            }
            (_, _, Some(old)) => plan.run_on(&over(old)),
            (_, _, None) => Ok(Outcome::NOTHING),
        }
    }
}

impl Outcome {
    const NOTHING: Outcome = Outcome { write: Write::Nothing, returned: Vec::new() };

    /// Whether an owner may keep this answer.
    pub fn is_small(returned: &[Value]) -> bool {
        returned.iter().map(Value::bytes).sum::<usize>() <= MAX_ANSWER_BYTES
    }

    pub fn is_small_error(error: &Error) -> bool {
        error.message.len() + error.detail.as_ref().map_or(0, |detail| detail.len()) <= MAX_ANSWER_BYTES
    }
}

impl ChangePlan {
    /// Adds to an owner's error which constraint it is about, if any.
    pub fn name_broken(&self, error: Error) -> Error {
        if let (Action::Insert(Conflict::Fail { constraint, .. }), SqlState::UNIQUE_VIOLATION) =
            (&self.action, error.state)
        {
            return error.breaking(&self.table, constraint);
        }
        let mut violations = self.constraints.iter().map(|constraint| constraint.violation(&self.table));
        Error {
            broken: violations.find(|own| own.message == error.message).and_then(|own| own.broken),
            ..error
        }
    }

    /// What the statement does to a row that exists.
    pub fn run_on(&self, old: &Encoded) -> Result<Outcome> {
        match &self.action {
            Action::Update(update) | Action::Guess(update) | Action::Insert(Conflict::Update(update))
                if old.passes(&update.filter)? =>
            {
                let row = old.updated(&update.set)?;
                row.check_size()?;
                let new = Encoded { row: &row, ..*old };
                self.check(&new)?;
                let returned = new.values(&self.returning)?;
                Ok(Outcome { write: Write::Put(row), returned })
            }
            Action::Delete { filter } if old.passes(filter)? => self.outcome(old, Write::Delete),
            _ => Ok(Outcome::NOTHING),
        }
    }

    fn check(&self, row: &Encoded) -> Result<()> {
        // One pass clears most columns, without decoding them.
        let filled =
            row.row.fields()?.take_while(|field| field.as_ref().is_ok_and(|field| !field.is_null())).count();
        let may_break =
            |own: &&Constraint| !matches!(own, Constraint::NotNull { column, .. } if *column < filled);
        self.constraints
            .iter()
            .filter(may_break)
            .try_for_each(|constraint| constraint.check(&self.table, row))
    }

    fn outcome(&self, row: &Encoded, write: Write) -> Result<Outcome> {
        Ok(Outcome { write, returned: row.values(&self.returning)? })
    }
}

/// The [`Env`] of a stored row, which decodes only the columns that are asked for.
#[derive(Clone, Copy)]
pub struct Encoded<'a> {
    pub layout: &'a Layout,
    pub row: &'a Row,
    /// The row that an insert proposed. Its columns follow those of `row`.
    pub excluded: Option<&'a Row>,
    pub params: &'a [Value],
    pub context: &'a Context,
    pub allowance: Option<&'a Allowance>,
}

impl Env for Encoded<'_> {
    fn column(&self, position: usize) -> Result<Value> {
        match (position.checked_sub(self.layout.columns.len()), self.excluded) {
            (Some(position), Some(excluded)) => self.layout.get(excluded, position),
            _ => self.layout.get(self.row, position),
        }
    }

    fn params(&self) -> &[Value] {
        self.params
    }

    fn context(&self) -> &Context {
        self.context
    }

    fn spend(&self, value: &Value, ty: &Type) -> Result<()> {
        self.allowance.map_or(Ok(()), |allowance| allowance.spend(value.weight(ty)))
    }
}

impl Encoded<'_> {
    pub fn passes(&self, filter: &Option<Expr>) -> Result<bool> {
        filter.as_ref().map_or(Ok(true), |filter| filter.is_true(self))
    }

    pub fn values(&self, exprs: &[Expr]) -> Result<Vec<Value>> {
        let mut values = Vec::with_capacity(exprs.len());
        for expr in exprs {
            values.push(expr.eval(self)?);
        }
        Ok(values)
    }

    fn updated(&self, set: &[(usize, Expr)]) -> Result<Row> {
        let mut writer = RowWriter::with_capacity(self.row.0.len() + 32);
        let mut fields = self.row.fields()?;
        for (position, column) in self.layout.columns.iter().enumerate() {
            match (fields.next().transpose()?, set.iter().find(|(target, _)| *target == position)) {
                (_, Some((_, Expr { kind: Kind::Param(number), .. })))
                    if self.allowance.is_none()
                        && let Some(value) = self.params.get(*number) =>
                {
                    writer.push(value)
                }
                (_, Some((_, value))) => writer.push(&value.eval(self)?),
                (Some(field), None) => writer.push_field(field),
                (None, None) => writer.push(&column.missing),
            }
        }
        Ok(writer.into_row())
    }

    fn duplicate(&self, constraint: &str, columns: &str) -> Result<Error> {
        let show = |&key: &usize| Ok(self.column(key)?.to_text(&self.layout.columns[key].ty, self.context));
        let values = self.layout.key.iter().map(show).collect::<Result<Vec<_>>>()?.join(", ");
        Ok(duplicate_key(constraint, columns, &values))
    }
}

/// `columns` and `values` are each listed as `a, b`.
pub fn duplicate_key(constraint: &str, columns: &str, values: &str) -> Error {
    error!(UNIQUE_VIOLATION, "duplicate key value violates unique constraint \"{constraint}\"")
        .with_detail(format!("Key ({columns})=({values}) already exists."))
}
