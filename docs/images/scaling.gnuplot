# Draws scaling.svg. Run `gnuplot scaling.gnuplot` in this directory.
# Columns: servers, then stored MB a second until protected (median, minimum, maximum) for large and small.
$results << END
16 55.7 46.1 57.4 47.4 44.6 47.7
64 171.7 168.4 182.4 160.6 157.6 165.6
128 318.0 309.0 321.0 293.7 291.9 309.1
END
set terminal svg size 600,360 font "sans,12" background "white"
set output "scaling.svg"
set xlabel "Storage servers"
set ylabel "Stored MB a second, until protected"
set xrange [0:136]
set yrange [0:*]
set xtics (16, 64, 128)
set key top left
set samples 2
plot x * 4.194 title "Disk cap" with lines dashtype 2 linecolor "gray40", \
     $results using 1:2:3:4 title "large, 8+2" with yerrorlines, \
     $results using 1:5:6:7 title "small, 2 mirrors" with yerrorlines
