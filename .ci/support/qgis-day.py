"""Ana works on rivers.gpkg in QGIS, which stays open while she and Ben sync. The step linked runs this."""
import subprocess

from qgis.core import (QgsApplication, QgsField, QgsGeometry, QgsProject, QgsRectangle, QgsVectorLayer, QgsVectorLayerUtils)
from qgis.PyQt.QtCore import QVariant
from qgis.PyQt.QtGui import QColor


def trail(who, *args):
    return subprocess.run(["tabletrail", "-C", who, *args], check=True, stdout=subprocess.PIPE, text=True).stdout


def share(bens_work=None):
    if bens_work:
        trail("ben", "sql", bens_work)
        trail("ben", "sync", "-m", "Work")
    trail("ana", "sync")
    trail("ben", "sync")


def same(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


def ask(sql, who="ben"):
    return trail(who, "sql", "--format", "csv", sql).splitlines()[1:]


def layer(name):
    opened = QgsVectorLayer(f"rivers.gpkg|layername={name}", name, "ogr")
    assert opened.isValid(), name
    return QgsProject.instance().addMapLayer(opened)


def save(*layers):
    for one in layers:
        assert one.commitChanges(), one.commitErrors()


def site(sites, name):
    [found] = [feature for feature in sites.getFeatures() if feature["name"] == name]
    return found


def write(sites, name, field, value):
    assert sites.changeAttributeValue(site(sites, name).id(), sites.fields().indexOf(field), value)


def add(to, wkt="", **cells):
    values = {to.fields().indexOf(name): value for name, value in cells.items()}
    feature = QgsVectorLayerUtils.createFeature(to, QgsGeometry.fromWkt(wkt), values)
    assert to.addFeature(feature)
    return feature


def new_features_have_keys_before_they_are_saved(sites, visits):
    sites.startEditing()
    visits.startEditing()
    ford = add(sites, "POINT (600000 3600000.5)", name="ford")
    visit = add(visits, site=ford["id"], depth=2)
    copy, _ = QgsVectorLayerUtils.duplicateFeature(sites, site(sites, "marsh"), QgsProject.instance())
    sites.changeAttributeValue(copy.id(), sites.fields().indexOf("name"), "fen")
    sites.changeGeometry(site(sites, "weir").id(), QgsGeometry.fromWkt("POINT (680010 3650020)"))
    save(sites, visits)
    share()
    same(ask("SELECT name, east, north FROM sites ORDER BY 1"),
         ["fen,510000.0,3720000.0", "ford,600000.0,3600000.5", "marsh,510000.0,3720000.0", "weir,680010.0,3650020.0"])
    same(ask("SELECT visits.id, site FROM visits JOIN sites ON site = sites.id WHERE name = 'ford'"), [f"{visit['id']},{ford['id']}"])


def a_selection_stays_on_its_row(sites):
    sites.selectByIds([site(sites, "marsh").id()])
    share("UPDATE sites SET id = 3 WHERE id = 2; INSERT INTO sites (id, name) VALUES (2, 'pool')")
    same([(feature["id"], feature["name"]) for feature in sites.selectedFeatures()], [(3, "marsh")])


def a_spatial_index_is_kept_right(sites, plots):
    assert sites.dataProvider().createSpatialIndex() and plots.dataProvider().createSpatialIndex()
    share("UPDATE sites SET east = 100, north = 200 WHERE id = 3; UPDATE plots SET geom = (SELECT geom FROM plots WHERE code = 'P')")
    for one, box, field, want in (sites, (90, 190, 110, 210), "name", ["marsh"]), (plots, (4, 4, 7, 7), "code", ["P", "Q"]):
        one.reload()
        same(one.hasSpatialIndex(), one.SpatialIndexPresent)
        same(sorted(feature[field] for feature in one.getFeatures(QgsRectangle(*box))), want)


def a_style_and_a_field_outlast_new_columns(sites):
    sites.renderer().symbol().setColor(QColor("#123456"))
    sites.saveStyleToDatabase("mine", "", True, "")
    sites.startEditing()
    sites.addAttribute(QgsField("remark", QVariant.String))
    write(sites, "weir", "remark", "steep")
    save(sites)
    share("ALTER TABLE sites ADD height REAL; ALTER TABLE sites RENAME north TO northing")
    QgsProject.instance().clear()
    share()  # a column is renamed only once QGIS has closed the file
    sites = layer("sites")
    same(sites.renderer().symbol().color().name(), "#123456")
    weir = site(sites, "weir")
    same((weir["remark"], weir["northing"], weir.geometry().asPoint().y(), sites.crs().authid()), ("steep", 3650020, 3650020, "EPSG:32612"))


def an_unsaved_edit_clashes_with_a_refresh(sites):
    sites.startEditing()
    write(sites, "weir", "name", "old weir")
    share("UPDATE sites SET name = 'dam' WHERE id = 1")
    save(sites)
    subprocess.run(["tabletrail", "-C", "ana", "commit", "-m", "Name"], check=False)
    same(ask("SELECT ours, theirs FROM trail_conflicts", "ana"), ["dam,old weir"])
    trail("ana", "resolve", "--theirs")
    trail("ana", "commit", "-m", "Name")
    share()


def day():
    same([layer(name).crs().authid() for name in ("sites", "plots")], ["EPSG:32612", "EPSG:26912"])
    sites = layer("sites")
    new_features_have_keys_before_they_are_saved(sites, layer("visits"))
    a_selection_stays_on_its_row(sites)
    a_spatial_index_is_kept_right(sites, layer("plots"))
    a_style_and_a_field_outlast_new_columns(sites)
    an_unsaved_edit_clashes_with_a_refresh(layer("sites"))


application = QgsApplication([], False)
application.initQgis()
day()
application.exitQgis()
