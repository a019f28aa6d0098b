# O24: a photo that was opened after the last sync was not put back

It has the root of [N9](N9-files-that-others-cells-name.md), which tells of it.
