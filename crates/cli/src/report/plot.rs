//! Axes, and the few SVG shapes that the report's pictures are made of.

use std::fmt::Write;

use maud::{Markup, html};

const WIDTH: f64 = 1000.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = 22.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = 24.0;

/// A range from zero, and how to write its values.
#[derive(Clone, Copy)]
pub struct Axis {
    pub end: f64,
    /// The least distance between ticks.
    pub grain: f64,
    pub label: fn(f64) -> String,
}

impl Axis {
    pub fn seconds(end: f64) -> Self {
        Self {
            end,
            grain: 0.01,
            label: |seconds| format!("{} s", (seconds * 100.0).round() / 100.0),
        }
    }

    pub fn count(end: f64) -> Self {
        Self {
            end,
            grain: 1.0,
            label: |count| indicatif::HumanCount(count as u64).to_string(),
        }
    }

    pub fn bytes(end: f64) -> Self {
        Self {
            end,
            grain: 1.0,
            label: |bytes| crate::human::bytes(bytes as u64),
        }
    }

    /// Round values, about `most` at most.
    fn ticks(self, most: f64) -> impl Iterator<Item = f64> {
        let least = (self.end / most).max(self.grain);
        let power = 10_f64.powf(least.log10().floor());
        let step = [1.0, 2.0, 5.0]
            .map(|digit| digit * power)
            .into_iter()
            .find(|step| *step >= least);
        let step = step.unwrap_or(10.0 * power);
        (0..=(self.end / step) as u32).map(move |number| f64::from(number) * step)
    }

    fn share(self, value: f64) -> f64 {
        value / self.end.max(self.grain)
    }
}

/// A picture as wide as the page.
pub struct Plot {
    pub across: Axis,
    pub up: Axis,
    /// The height between the axes.
    pub height: f64,
}

impl Plot {
    pub fn x(&self, value: f64) -> f64 {
        tidy(LEFT + self.across.share(value) * (WIDTH - LEFT - RIGHT))
    }

    pub fn y(&self, value: f64) -> f64 {
        tidy(TOP + (1.0 - self.up.share(value)) * self.height)
    }

    /// The outline of equally wide columns of these heights.
    pub fn columns(&self, heights: &[f64]) -> String {
        let mut path = format!("M{} {}", self.x(0.0), self.y(0.0));
        for (height, number) in heights.iter().zip(1..) {
            let right = self.across.end * f64::from(number) / heights.len() as f64;
            _ = write!(path, "V{}H{}", self.y(*height), self.x(right));
        }
        path + &format!("V{}", self.y(0.0))
    }

    /// The axes, with `content` on them.
    pub fn draw(&self, description: &str, content: Markup) -> Markup {
        html! {
            svg viewBox={ "0 0 " (WIDTH) " " (TOP + self.height + BOTTOM) } role="img" aria-label=(description) {
                @for tick in self.up.ticks(self.height / 28.0) {
                    path.grid d={ "M" (LEFT) " " (self.y(tick)) "H" (WIDTH - RIGHT) } {}
                    text x=(LEFT - 8.0) y=(self.y(tick) + 4.0) text-anchor="end" { ((self.up.label)(tick)) }
                }
                @for tick in self.across.ticks(12.0) {
                    path.grid d={ "M" (self.x(tick)) " " (self.y(0.0)) "v5" } {}
                    text x=(self.x(tick)) y=(self.y(0.0) + 18.0) text-anchor="middle" { ((self.across.label)(tick)) }
                }
                (content)
            }
        }
    }
}

/// Says what each colour stands for.
pub fn legend(entries: impl IntoIterator<Item = (String, String)>) -> Markup {
    html! { ul.legend { @for (class, words) in entries { li { i class=(class) {} (words) } } } }
}

/// Two decimals keep the page small, and 2,000 rows apart.
pub fn tidy(coordinate: f64) -> f64 {
    (coordinate * 100.0).round() / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_round_and_counts_stay_whole() {
        let ticks = |axis: Axis| axis.ticks(6.0).collect::<Vec<_>>();
        assert_eq!(
            ticks(Axis::seconds(283.0)),
            [0.0, 50.0, 100.0, 150.0, 200.0, 250.0]
        );
        assert_eq!(ticks(Axis::count(2.0)), [0.0, 1.0, 2.0]);
        assert_eq!(ticks(Axis::count(0.0)), [0.0]);
    }
}
