//! `EXPLAIN`: a program's stages and then its body, each from the top down.

use std::time::Instant;

use lg_query::shortcut::Shortcut;
use lg_syntax::ast::Explain;
use lg_types::Result;
use lg_value::Value;

use super::query::Route;
use super::{Arguments, Count, Execution, Output};
use crate::driver::Executor;
use crate::program::{Body, Lookup, Point, Program, Source, StageResult};

/// The lines `below` it nest by their indentation.
fn as_json(step: &str, mut below: &[String]) -> String {
    let (depth, mut plans) = (|line: &str| line.len() - line.trim_start().len(), Vec::new());
    while let Some((first, rest)) = below.split_first() {
        let (own, others) = rest.split_at(rest.iter().take_while(|line| depth(line) > depth(first)).count());
        plans.push(as_json(first.trim_start(), own));
        below = others;
    }
    format!("{{\"Node Type\": {}, \"Plans\": [{}]}}", lg_value::json::quote(step), plans.join(", "))
}

impl Executor<'_> {
    fn costs(&self, started: Instant, rows: u64) -> [String; 2] {
        [
            format!("Read by lookups: {} rows and index entries", self.attempt.rows_read),
            format!("Execution Time: {:.3} ms, {rows} rows", started.elapsed().as_secs_f64() * 1e3),
        ]
    }

    pub async fn explain(
        &mut self,
        program: &Program,
        Explain { analyze, json }: Explain,
        arguments: &Arguments,
    ) -> Result<Output> {
        let pipeline = program.body.source();
        let all_in_engine = matches!(
            (&program.stages[..], &program.body, &pipeline.source),
            ([], Body::Select(_), Source::Query(_))
        ) && pipeline.steps.is_empty();
        let (mut execution, mut lines) = (self.execution(arguments), Vec::new());
        // The stages are not run, so the parameters that they add are NULL.
        execution.arguments.params.resize(arguments.params.len() + program.added_params, Value::Null);
        for stage in &program.stages {
            lines.push(if stage.late.is_some() { "Run when asked" } else { "Run first" }.to_owned());
            lines.extend(
                self.describe(&stage.body, &execution, false).await?.iter().map(|line| format!("  {line}")),
            );
            if let StageResult::Shared(index) = stage.result {
                execution.results.given.insert(index, Default::default());
            }
        }
        lines.extend(self.describe(&program.body, &execution, analyze && all_in_engine).await?);
        if analyze && !all_in_engine {
            let started = Instant::now();
            // A statement on one key keeps no count.
            self.attempt.rows_read =
                matches!(program.point, Some(Point::Read { .. } | Point::Change { .. })).into();
            let mut output = self.run_for_caller(program, &self.session.catalog(), arguments).await?;
            self.drain(&mut output).await?;
            let rows = if let Count::Affected(rows) = output.count { rows } else { output.rows.len() as u64 };
            lines.extend(self.costs(started, rows));
        }
        if json {
            lines = vec![format!("[{{\"Plan\": {}}}]", as_json("Statement", &lines))];
        }
        Ok(Output::rows(
            "EXPLAIN",
            Count::None,
            lines.into_iter().map(|line| vec![Value::Text(line)]).collect(),
        ))
    }

    async fn describe(&mut self, body: &Body, execution: &Execution, analyze: bool) -> Result<Vec<String>> {
        let mut lines = Vec::from_iter(match body.write_command().zip(body.writing()) {
            Some((command, writing)) => {
                let at_owner = writing
                    .at_owner
                    .as_ref()
                    .map(|_| " (outside a transaction: one request to the row's owner)");
                Some(format!("{command} on {}{}", writing.stored.table.name, at_owner.unwrap_or_default()))
            }
            None => body.source().lock().map(|_| "Lease rows".to_owned()),
        });
        match &body.source().source {
            Source::Values(_) => lines.push("Result".into()),
            Source::Lookup(Lookup { stored, access, rival, .. }) => match rival {
                Some(rival) if self.try_rival(rival, execution).await?.is_some() => {
                    lines.extend(rival.describe())
                }
                _ => lines.push(access.describe(&stored.table)),
            },
            Source::Query(part) if let Some((_, head)) = part.head.as_ref().filter(|_| self.may_bypass()) => {
                lines.extend(head.describe())
            }
            // Only trying a shortcut tells whether it would be taken.
            Source::Query(part) => {
                let (started, bypass) = (Instant::now(), self.bypass(part, execution));
                match self.route(part, execution, false).await? {
                    Route::Engine(query, seen) => {
                        let pieces = bypass
                            .as_ref()
                            .and_then(|own| own.pieces(part))
                            .filter(|own| query.is_of(&own.rest));
                        lines.extend(
                            pieces
                                .iter()
                                .flat_map(|own| &own.shortcuts)
                                .flat_map(|(_, piece)| piece.describe()),
                        );
                        lines.extend(self.session.node.engine.explain(*query, seen, analyze).await?)
                    }
                    Route::Found(rows, _) => {
                        lines.extend(bypass.iter().flat_map(|own| &own.whole).flat_map(Shortcut::describe));
                        lines.extend(self.costs(started, rows.len() as u64).into_iter().filter(|_| analyze));
                    }
                }
            }
        }
        Ok(lines)
    }
}
