//! Runs a subquery's stages when an expression first asks for its value.

use std::sync::Arc;

use futures::future::BoxFuture;
use lg_query::plan::expr::{ROUTINE, as_late};
use lg_types::{Error, HashMap, Result};
use lg_value::{Expr, Kind, Value};

use super::{Execution, keep_rows, wanted_of};
use crate::driver::Executor;
use crate::program::{Body, Pipeline, Program, StageResult};
use crate::run::Values;

pub struct LateStages {
    /// By their places among the program's.
    stages: HashMap<usize, LateStage>,
    /// With the results of the other stages so far.
    execution: Execution,
    own_params: usize,
    /// By the numbers of their parameters.
    values: HashMap<usize, Value>,
}

struct LateStage {
    pipeline: Arc<Pipeline>,
    result: StageResult,
    needs: Vec<usize>,
    rows: Option<Vec<Values>>,
}

impl Executor<'_> {
    /// Call before each body that runs in its turn.
    pub(super) fn offer_late_stages(&mut self, program: &Program, execution: &Execution) {
        if let Some(late) = &mut self.attempt.late_stages {
            return late.execution.clone_from(execution);
        }
        let stages = HashMap::from_iter(program.stages.iter().enumerate().filter_map(|(place, stage)| {
            let (Body::Select(pipeline), Some(needs)) = (&stage.body, stage.late.clone()) else {
                return None;
            };
            Some((place, LateStage { pipeline: pipeline.clone(), result: stage.result, needs, rows: None }))
        }));
        let own_params = execution.arguments.params.len() - program.added_params;
        self.attempt.late_stages = (!stages.is_empty()).then(|| {
            Box::new(LateStages {
                stages,
                execution: execution.clone(),
                own_params,
                values: HashMap::default(),
            })
        });
    }

    /// The arguments are those of [`late`](lg_query::plan::expr::late). The box ends a recursion of futures.
    pub fn late_value(&mut self, given: Value, place: usize) -> BoxFuture<'_, Result<Value>> {
        Box::pin(async move {
            let Some(late) = &self.attempt.late_stages else { return Ok(given) };
            let number = late.own_params + place;
            let is_wanted = |own: &&LateStage| matches!(own.result, StageResult::Param { number: its, .. } if its == number);
            let (needs, mut execution) =
                match (late.values.get(&number), late.stages.values().find(is_wanted)) {
                    (Some(value), _) => return Ok(value.clone()),
                    (None, Some(stage)) => (stage.needs.clone(), late.execution.clone()),
                    // Something else has needed it first.
                    (None, None) => return Ok(given),
                };
            for place in needs {
                let LateStage { pipeline, result, rows, .. } = self.late_stage(place)?;
                let (pipeline, result, rows) = (pipeline.clone(), *result, rows.take());
                let rows = match rows {
                    Some(rows) => rows,
                    None => self.first_rows(&pipeline, &execution, wanted_of(result)).await?,
                };
                self.late_stage(place)?.rows = Some(rows.clone());
                keep_rows(result, rows, &mut execution)?;
            }
            let value = execution.arguments.params.swap_remove(number);
            self.attempt
                .late_stages
                .iter_mut()
                .for_each(|late| drop(late.values.insert(number, value.clone())));
            Ok(value)
        })
    }

    /// Whether `expr` may still call a volatile function. A subquery that has run will not do so again.
    pub(in crate::run) fn may_yet_call(&self, expr: &Expr) -> bool {
        let has_run = |parameter: &Expr| match (&parameter.kind, &self.attempt.late_stages) {
            (Kind::Param(number), Some(late)) => late.values.contains_key(number),
            _ => false,
        };
        expr.any(&mut |part| part.kind == Kind::External(ROUTINE) && !as_late(part).is_some_and(has_run))
    }

    fn late_stage(&mut self, place: usize) -> Result<&mut LateStage> {
        let found = self.attempt.late_stages.as_mut().and_then(|late| late.stages.get_mut(&place));
        found.ok_or_else(|| Error::internal("a late subquery has lost its stage"))
    }
}
