//! Axes, and the few shapes that the report's pictures are made of.
//!
//! Only the shapes are SVG, which is stretched to the width of the screen. Labels are HTML placed
//! by percentages, so that they are as large on a phone as the text around them.

use std::fmt::Write;

use maud::{Markup, html};
use skysort_engine::units::digits;

/// Shapes are drawn in a square with sides of this length.
const SIDE: f64 = 10_000.0;
/// As many labels as fit side by side on a phone.
const MOST_TICKS: f64 = 5.0;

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
            label: |seconds| format!("{} s", digits(seconds, 2)),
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

    /// Where `value` lies, as a CSS length.
    pub fn percent(self, value: f64) -> String {
        format!("{}%", digits(100.0 * self.share(value), 2))
    }

    /// Round values.
    fn ticks(self) -> impl Iterator<Item = f64> {
        let least = (self.end / MOST_TICKS).max(self.grain);
        let power = 10_f64.powf(least.log10().floor());
        let mut steps = [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power);
        let step = steps.find(|step| *step >= least).unwrap_or(10.0 * power);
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
    /// The height between the axes, in CSS pixels.
    pub height: f64,
}

impl Plot {
    pub fn x(&self, value: f64) -> f64 {
        (self.across.share(value) * SIDE).round()
    }

    pub fn y(&self, value: f64) -> f64 {
        ((1.0 - self.up.share(value)) * SIDE).round()
    }

    /// The outline of equally wide columns of these heights.
    pub fn columns(&self, heights: &[f64]) -> String {
        let mut path = format!("M0 {SIDE}");
        for (height, number) in heights.iter().zip(1..) {
            let right = self.across.end * f64::from(number) / heights.len() as f64;
            _ = write!(path, "V{}H{}", self.y(*height), self.x(right));
        }
        path + &format!("V{SIDE}")
    }

    /// The style that centres an HTML label on a point.
    pub fn place(&self, across: f64, up: f64) -> String {
        format!(
            "left:{};bottom:{}",
            self.across.percent(across),
            self.up.percent(up)
        )
    }

    /// The axes, with SVG `shapes` on them and HTML `labels` on those.
    pub fn draw(&self, description: &str, shapes: Markup, labels: Markup) -> Markup {
        html! {
            div.plot role="img" aria-label=(description) style={ "height:" (self.height) "px" } {
                svg viewBox={ "0 0 " (SIDE) " " (SIDE) } preserveAspectRatio="none" {
                    @for tick in self.up.ticks() {
                        path.grid d={ "M0 " (self.y(tick)) "H" (SIDE) } {}
                    }
                    (shapes)
                }
                @for tick in self.up.ticks() {
                    span.up style=(self.place(0.0, tick)) { ((self.up.label)(tick)) }
                }
                @for tick in self.across.ticks() {
                    span.across style=(self.place(tick, 0.0)) { ((self.across.label)(tick)) }
                }
                (labels)
            }
        }
    }
}

/// Says what each class's colour stands for.
pub fn legend(entries: impl IntoIterator<Item = (String, String)>) -> Markup {
    html! { ul.legend { @for (class, words) in entries { li { i class=(class) {} (words) } } } }
}

/// The class that gives a pass its colour.
pub fn pass_class(pass: u8) -> String {
    format!("pass{}", pass % 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_are_round_and_counts_stay_whole() {
        let ticks = |axis: Axis| axis.ticks().collect::<Vec<_>>();
        assert_eq!(ticks(Axis::seconds(283.0)), [0.0, 100.0, 200.0]);
        assert_eq!(ticks(Axis::count(2.0)), [0.0, 1.0, 2.0]);
        assert_eq!(ticks(Axis::count(0.0)), [0.0]);
    }
}
