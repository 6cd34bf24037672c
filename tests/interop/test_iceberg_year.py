"""A table lives through a year with no other engine's help. `tests/spark` has Spark read such a year too."""

from lakes import Lake
from year_model import Year


def test_a_drifting_feed_agrees_with_a_model_for_a_year_of_races_and_kills(stand_in, tmp_path):
    year = Year(1, Lake(stand_in, tmp_path, has_catalog=True))
    year.play()
    assert all(year.done.get(it, 0) >= 3 for it in ("kills", "races", "lost races", "compact", "delete", "expire")), (
        year.done
    )
